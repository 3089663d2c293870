# KB1631: a firm's `finish` missed a change of the target's indexes

A model-run test of the fixes for 0.6.1 found it. **How it showed.** The target gained a TTL index during the comparison. `finish` passed, and all of the firm's documents expired.

**Cause.** A firm's block leaves the target's definitions open, and its indexes were listed only as the comparison began.

**Fix.** The comparison follows that target's changes of definitions to the end of the pause, as it follows a MongoDB target. Listing every collection's indexes in the pause was rejected, since the pause would grow with their number.

**Test.** `test_a_finish_sees_the_targets_indexes_change_up_to_its_pause` in `mirrors/test_firm_definitions.py`.
