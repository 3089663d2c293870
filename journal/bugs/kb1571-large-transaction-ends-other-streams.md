# KB1571: without history, a large transaction ended streams of other collections

**Found by** a model-run tester of the fix for KB1212, which caused it. No release has it.

**How it showed.** Under `--log-retention-mb`, the log was trimmed while a large transaction was open. At its commit, every stream failed with error 286.

**Cause.** The commit named only the positions of its events, so every stream had to read them.

**Fix.** It names their collections too, and other streams pass over it. Falling back on the net changes lost, since that is KB1212 again, and members would give different events.

**Test.** `test_a_stream_of_another_collection_does_not_need_its_early_entries`.

**Not covered.** Nothing holds the log for an open transaction. A stream whose scope includes it still says, in that case, that the history is gone.
