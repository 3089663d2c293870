# KB305, KB311: a backup failed with the follower that it had chosen

**Found by** a model-run check of the operator's tools, as a lead. An independent, model-run check then showed it with a follower that the
operator's machine could not reach (KB305).

**How it showed.** The follower hung up, and the command exited with 1 although other members could give the backup. It even did so when
the backup was complete, and only the request to close the checkpoint had failed.

**Cause.** The other candidates were tried only if a checkpoint was old, or lacked a unique index.

**Fix.** If the member is unreachable, busy or without a leader, or has lost the checkpoint, the command removes what it has fetched and
begins again from the next, and last from the leader. Damage and `--from` still fail it.

**Test.** `test_a_backup_outlasts_a_follower_that_hangs_up`.

**Cost.** None.
