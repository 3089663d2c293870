# KB250: `backup --from` a lagging follower lacked acknowledged writes

**Found by** a model-run comparison of the manual's promises about backups with the code.

**How it showed.** A follower was paused during 30,000 inserts. A backup from it, begun as it woke, exited 0 without most of them, six
times in six, although the set had a leader and the command gave no notice.

**Cause.** Without `--from`, the command picks a follower that has caught up. With it, nothing waited: `openCheckpoint` was a follower read
with no cluster time.

**Fix.** On a member that has a leader, `openCheckpoint` is a leader read. A member without one still gives what it has, and the command
says so. No server can do better there, since it cannot learn what the others have acknowledged.

**Test.** `test_a_backup_from_a_lagging_follower_has_every_acknowledged_write`, which failed three times in three without the fix.

**Cost.** One round to the leader for each backup.
