# KB1299: a backfill filled the disk with its own snapshot

**Found by** an independent, model-run check.

**How it showed.** A backfill of 1,300 MiB stopped at 53 to 68% on a disk of the advised size. It then kept deletes from freeing anything.

**Cause.** The job kept one snapshot from start to end, also while it waited for space.

**Fix.** It gives the snapshot up after 2 s without progress, and whenever the sweeper of [dead data](../design/dead-data.md) finds it in the way. A plan serves at least
five times as long as it took, since it may begin with a sort. A limited job yields only on a tight disk, since each new plan takes in new inserts.

**Test.** `test_a_statement_job_that_waits_for_space_keeps_none` in `tests/e2e/disks/test_dead_space.py`. Only the original script covers a job that yields while it runs.

**Cost.** A large job plans again now and then, and so can change documents that were inserted after its start, as it already did after a pause or a failover.
