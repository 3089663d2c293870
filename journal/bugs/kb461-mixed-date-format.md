# KB461: a date format's parts were read and dropped

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** `%Y-W%V` read every week as 1 January. `%j` beside `%m-%d` was added to that day. `%Y-%M-%d` gave January.

**Cause.** Only `%G` with `%Y` counted as a mix, and a missing month was January.

**Fix.** Any mix of calendar and ISO week parts is refused, and so is a day or a time without a month. `%j` replaces the month and day before it, and the last offset counts.

**Test.** `test_a_format_drops_and_guesses_no_part`.

**Cost.** Such formats are now errors, as on MongoDB.
