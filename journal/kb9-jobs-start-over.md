# KB9: jobs started over

**Known** from the project's own documents.

**How it showed.** A build that was paused while its member switched formats began again. So did a paused comparison once compactions had
replaced a tenth of its tables, and the build of a member that copied a donor which was further behind.

**Cause.** A switch changes every entry's document key, so it discards unfinished indexes. Donors are ranked without their jobs' progress.

**Fix.** A migration now waits for a paused build that has begun, says so in its note, and reports itself stalled. A paused comparison
keeps its snapshot unless the disk is short of space.

**Not fixed.** The choice of donor, which needs each donor's progress in the copy protocol: `tests/known/test_jobs.py`.

**Test.** `APausedBuildKeepsItsWorkAndHoldsUpOnlyAMigration` in `tests/unit/job/migration_test.cc`. It replaces a test that required the
migration to go ahead. Likewise `APausedComparisonIsKeptUntilItsTablesAreReplacedAndTheDiskIsShort` in `runner_test.cc`.

**Cost.** A migration is delayed for as long as the build stays paused. A paused comparison can hold a second copy of both formats.
