# KB1656: a `$merge` job never gave up its snapshot on a full disk

**Found by** a model-run tester of this release's fixes.

**How it showed.** The job was in a long `$group`. The disk filled, and deleting another collection's 250 MB freed nothing until the job was aborted.

**Cause.** The member interrupts old queries on a full disk, but a job outlives its call, and its pipeline never asked whether its snapshot was in the way.

**Fix.** After 9 s in the way, the job fails with error 14031, before it has changed its target. Running the pipeline afresh was rejected, since it could do so for ever.

**Test.** `test_a_merge_in_a_long_group_gives_up_its_snapshot_on_a_full_disk`. The first script still reports the inserts that are refused in those 9 s: 16 of 80, where it was 66.
