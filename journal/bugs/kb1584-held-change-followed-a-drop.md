# KB1584: a change that was held back took effect after its client's later drop

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** Beside a restarted `updateMany`, a `createIndexes` timed out. Its client dropped the collection, which came back with the index.

**Cause.** KB1317's fix lets later changes pass one that a statement holds back, and tried that one again though its request had ended.

**Fix.** A change that is judged a second time first checks that its request still waits.

**Test.** `test_a_held_change_that_has_timed_out_does_not_follow_a_drop`.
