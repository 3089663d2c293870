# KB1855: a backup waits for a follower whose disk is full

**Found by** the last run of [KB1335](kb1335-backup-stays-with-a-full-follower.md)'s script, on the source of release 0.6.1.

**How it showed.** Another program kept one follower's disk full. In 6 of 9 runs, one of ten backups had not ended after 30 s, or after 150 s in the four that waited so long. Two members had room.

**Cause, by reading.** The follower flushes for its checkpoint, and since KB13's fix a flush waits for room. The backup has no time limit for that request, and the follower still looks healthy.

**It is open.** `backup --from` with another member avoids it. It was found too late for a fix to be tested, so none was tried. A time limit on every member but the last is one that could be.

**Test.** `tests/known/test_backup_beside_a_full_follower.py`, an expected failure.
