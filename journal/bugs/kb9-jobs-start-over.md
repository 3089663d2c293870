# KB9: jobs started over

**Known** from the project's own documents.

**How it showed.** A build that was paused while its member switched formats began again. So did a paused comparison once compactions had
replaced a tenth of its tables, and the build of a member that copied a donor which was further behind.

**Cause.** A switch changes every entry's document key, so it discards unfinished indexes. Donors are ranked without their jobs' progress.

**Fix.** A migration now waits for a paused build that has begun, says so in its note, and reports itself stalled. A paused comparison
keeps its snapshot unless the disk is short of space.

A member that must copy first asks every donor how many documents' work each of its jobs has left, and takes the one with the least. A job
that a donor has not heard of yet counts as not begun. Complete indexes still come first, and a donor of an earlier release, which cannot say, comes last.

**Test.** `APausedBuildKeepsItsWorkAndHoldsUpOnlyAMigration` in `tests/unit/job/migration_test.cc`. It replaces a test that required the
migration to go ahead. Likewise `APausedComparisonIsKeptUntilItsTablesAreReplacedAndTheDiskIsShort` in `runner_test.cc`.
`test_a_copy_comes_from_the_member_whose_build_is_furthest` in `tests/e2e/test_catch_up.py`.

**Cost.** A migration is delayed for as long as the build stays paused. A paused comparison can hold a second copy of both formats.
During a job the donor is more often the leader, and a silent donor delays the choice by the time that a connection is waited for.
