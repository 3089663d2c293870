# KB463: `$dateFromParts` carried milliseconds past a change of the clocks

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** Noon on 29 March 2026 in Berlin was an hour late if it was given as `millisecond`.

**Cause.** Milliseconds were added after the offset was chosen.

**Fix.** Whole seconds are carried into the local time first.

**Test.** `test_milliseconds_carry_into_the_local_time`.

**Cost.** None.
