# KB1602: the target got the temporary collection of a `$out` that MongoDB's block had cut short

A model-run test of the fixes for 0.6.1 left it as a lead. **How it showed.** After `finish`, the target had a `tmp.agg_out.*` as an ordinary collection.

**Cause.** The block also refuses the failed `$out` its clean-up, and the pause left out only Underway's unfinished results.

**Fix.** A collection that MongoDB marks as `temp` counts as one too. So the pause leaves it out, and the leftover does not stop a way back.

**Test.** `test_the_result_of_a_out_that_mongodbs_block_cut_short_is_left_out` in `mirrors/test_others_data.py`.
