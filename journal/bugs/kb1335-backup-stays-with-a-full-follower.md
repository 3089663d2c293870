# KB1335: a backup failed for one follower's full disk

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Up to 9 of 10 backups exited with "No space left on device", although two members had room.

**Cause.** A list of error codes decided whether to try another member, and the backup's own full disk has the same code.

**Fix.** The backup goes by where the error arose. It moves on after any error that the member returned, except damage.

**Test.** `test_a_backup_finds_the_member_that_has_space`.

**Later.** That test found two more causes. A follower that had not yet reached the backup's position was never tried, and now has its turn and 5 s to get there. And once a flush waited
for room (KB13), so did the manifest of a checkpoint, which held the backup for minutes. That write now fails again.
