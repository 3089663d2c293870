# KB9: jobs started over

**Known** from the project's own documents.

**How it showed.** A build that was paused while its member switched formats began again. So did a paused comparison once compactions had
replaced a tenth of its tables, and the build of a member that copied a donor which was further behind.

**Cause.** A switch changes every entry's document key, so it discards unfinished indexes. Donors are ranked without their jobs' progress.

**Fix.** A migration now waits for a paused build that has begun, says so in its note, and reports itself stalled.

**Not fixed.** The paused comparison, and the choice of donor.

**Test.** `APausedBuildKeepsItsWorkAndHoldsUpOnlyAMigration` in `tests/unit/job/migration_test.cc`. It replaces a test that required the
migration to go ahead.

**Cost.** A migration is delayed for as long as the build stays paused.
