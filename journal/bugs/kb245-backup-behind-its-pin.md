# KB245: a plain backup could lack acknowledged writes

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The chosen follower came back on an old disk, and cut off, as the backup began. `backup` exited 0 with 0 of 6,000 documents.

**Cause.** The command trusted the leader's report of the follower's position, and never looked at the checkpoint's own.

**Fix.** It passes over a checkpoint that is behind the position pinned at the start, and fails if no member is left.

**Test.** `tests/e2e/test_stale_backup.py`.

**Cost.** None.
