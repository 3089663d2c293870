# KB150: `$dateTrunc` gave a time after its input

**Found by** an independent, model-run check of the fixes to transactions, writes and memory.

**How it showed.** Where midnight occurs twice, as in Amman in 2021, a time in the first such hour was truncated to the second midnight.

**Cause.** The fix of KB52 made a repeated time the later one east of UTC, also for the start of a day. No release had this bug.

**Fix.** A day begins at its first midnight.

**Test.** `test_a_day_whose_midnight_occurs_twice_begins_at_the_first`.

**Cost.** None.
