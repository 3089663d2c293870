# KB1571: without history, a large transaction ended streams of other collections

**Found by** a model-run tester of the fix for KB1212, which caused it. No release has it.

**How it showed.** Under `--log-retention-mb`, the log was trimmed while a large transaction was open. At its commit, every stream failed with error 286.

**Cause.** The commit named only the positions of its events, so every stream had to read them.

**Fix.** It names their collections too, and other streams pass over it. Falling back on the net changes lost, since that is KB1212 again, and members would give different events.

**Test.** `test_a_stream_of_another_collection_does_not_need_its_early_entries`.

**Streams of the transaction's own collections** still failed, since nothing held the log. Now a member without history keeps the log from each entry with such events for two minutes after it applies it,
as it does for a member that is behind. That is a transaction's longest life, and as long again for streams. `test_a_log_without_history_is_held_for_its_events` shows it.

**Through a restart.** The log is its own record. For two minutes after a start, a member without history reads the older entries that it is about to trim, and stops at one with such events whose stamp is under two minutes
old. A record in the store lost, since it is a new format, and would differ between members. `test_the_log_is_held_through_a_restart` shows it. The cost is that one reading, at up to 160 MiB a second.

**Not covered.** The hold ends after two minutes, and at the log's limit, 256 MiB above `--log-retention-mb`. Past the limit no fix exists, since that is the size that the operator allowed. The stream says that its history
is gone, as P10 allows. `tests/known/test_old_events.py` keeps the case.

**Holding past the two minutes** was weighed by reading, and not tried. To keep those entries for as long as the commit is kept, a member must know after a restart which commits name older entries, and so read its whole log or
store a new record. It would also keep up to 256 MiB more than the operator asked for, and still fail past that. `test_nor_does_one_that_is_open_across_the_commit` shows that limit.
