# KB1596: `finish` cut short a MongoDB `mapReduce` that was writing

A model-run test of the fix for KB1257 found it. **How it showed.** `finish` exited with 0, and the target had 837 of 3,000 totals.

**Cause.** The search for long writes knew `$merge` and `$out`, but not this command.

**Fix.** It waits for any command with an `out` that is not inline.

**Test.** `test_finish_waits_for_a_map_reduce_that_writes`.
