# KB1855: a backup waits for a follower whose disk is full

**Found by** the last run of [KB1335](kb1335-backup-stays-with-a-full-follower.md)'s script, on the source of release 0.6.1.

**How it showed.** Another program kept one follower's disk full. In 6 of 9 runs, one of ten backups had not ended after 30 s, or after 150 s in the four that waited so long. Two members had room.

**Cause, by reading.** The follower flushes for its checkpoint, and since KB13's fix a flush waits for room. The backup has no time limit for that request, and the follower still looks healthy.

**Fix.** A checkpoint fails as soon as its store waits for room. That serves a backup, an archiver's base and a member's copy alike, since each then
tries another member. A time limit in the command was rejected: it cannot tell a slow flush from one that will never end, and would move every backup of a busy set to the leader.

**Test.** `test_a_backup_and_a_base_pass_over_followers_that_cannot_flush`.
