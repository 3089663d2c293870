# KB8: checkpoints grew old on a slow disk

**Known** from the project's own journal and manual.

**How it showed.** After a copy, a member replayed 500 MB of log on a disk of 4 MiB/s. Its build made no checkpoint and no progress for a
minute, and gave no reason.

**Cause.** Some checkpoints wait for a flush of the whole store, and replay keeps every memtable full.

**Partly fixed.** After a copy, jobs now wait, with a note, until the member has caught up. So no work is at risk in that case, though none
is done either. The script that showed the bug passes for that reason, and no test in the project covers the wait.

**Not fixed.** Whenever else a flush takes over 10 s, so does a checkpoint that needs one: `tests/known/test_jobs.py`. That needs memtables
that are sized by the disk's measured rate.

**Cost.** A member that has copied a store begins its jobs later.
