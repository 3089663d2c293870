# KB1627: `finish` cut a long retryable batch of MongoDB short

A model-run test of the fix for [KB1257](kb1257-finish-cut-mongodbs-statements-short.md) found it. **How it showed.** A `bulk_write` that had run for 3 s got error 371 after 256 of its 2,500 updates.

**Cause.** The search for long writes skipped transactions by the field `transaction`, which MongoDB gives every retryable write too.

**Fix.** It goes by `autocommit`, which only a transaction has.

**Test.** `test_a_finish_waits_for_what_mongodbs_block_would_cut_short[retryable]` in `mirrors/test_outdated_knowledge.py`.
