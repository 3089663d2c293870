# KB1656: a `$merge` job never gave up its snapshot on a full disk

**Found by** a model-run tester of this release's fixes.

**How it showed.** The job was in a long `$group`. The disk filled, and deleting another collection's 250 MB freed nothing until the job was aborted.

**Cause.** The member interrupts old queries on a full disk, but a job outlives its call, and its pipeline never asked whether its snapshot was in the way.

**Fix.** It is among the searches of [KB1657](kb1657-searching-write-kept-its-snapshot.md). The job fails with error 14031, before it has changed its target. Running the pipeline afresh was rejected, since it could do so for ever.

**Test.** `test_a_write_that_has_changed_nothing_fails`. Inserts are still refused for the seconds before the job is ended.
