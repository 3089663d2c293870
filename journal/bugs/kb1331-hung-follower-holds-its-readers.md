# KB1331: one follower's hung disk stopped archivers, backups, streams and cursors

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A follower's reads and syncs stopped returning. An archiver waited there and ignored SIGTERM, a backup still waited after 10 minutes, and a
stream never resumed.

**Cause.** The tools wait for as long as a member answers `hello`. The member noticed only hung reads of tables, and then spared `getMore` and `readCheckpoint`.

**Fix.** Reads of the log and the history count too, a mebibyte at a time, and those two commands are severed as well. A tool gives up a request for a checkpoint
or for the log after 3 s if its member is unhealthy beside a leader, and after 5 minutes in any case. The archiver's clients have its stop token.

**Tests.** `test_a_backup_leaves_a_member_whose_disk_hangs`, `test_an_archiver_obeys_sigterm_while_its_source_hangs` and `test_a_stream_leaves_a_follower_whose_log_cannot_be_read`.
