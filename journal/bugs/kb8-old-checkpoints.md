# KB8: checkpoints grew old on a slow disk

**Known** from the project's own journal and manual.

**How it showed.** After a copy, a member replayed 500 MB of log on a disk of 4 MiB/s. Its build made no checkpoint and no progress for a
minute, and gave no reason.

**Cause.** Some checkpoints wait for a flush of the whole store, and replay keeps every memtable full.

**Partly fixed.** After a copy, jobs now wait, with a note, until the member has caught up. So no work is at risk in that case, though none
is done either. The script that showed the bug passes for that reason, and no test in the project covers the wait.

While a job runs on a disk whose limit is under 32 MiB/s, the store now also flushes once it holds a second's worth of writes.
One member, with `--cache-mb 1024` on a disk capped at 4 MiB/s, built an index beside inserts that do not compress. Each ran once.

| Inserts, MB/s | Oldest checkpoint before, s | After |
|--:|--:|--:|
| 0.7 | 8.3 | 3.1 |
| 1.5 | 24.5 | 12.8 |

**Test.** `ASlowDiskIsFlushedEarlyWhileAJobRuns` in `tests/unit/store/postponer_test.cc`.

**Not fixed.** At 1.5 MB/s the log and the flushes alone take three quarters of that disk, and a flush still takes over 10 s at times. So does a
checkpoint that needs one: `tests/known/test_jobs.py`. The job waits meanwhile, so a crash still costs at most two rounds.

**Why no bound holds on every disk.** A merge and a drain produce tables, so their progress is durable only once a table is. If the disk takes over 10 s to finish one, as in the known test, no checkpoint
that holds new work can be younger. A member could write the same checkpoint again to make its age look small, but that saves nothing. On a saturated disk, a flush could be made to end sooner only by holding back
the log, and so the requests, which a job may not do. The early flush above was the attempt to do without that, and it missed the goal.

**Cost.** A member that has copied a store begins its jobs later. On a slow disk a job brings smaller tables, and so more compaction.
