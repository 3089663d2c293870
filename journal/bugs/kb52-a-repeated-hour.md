# KB52: a local time that occurs twice was an hour off from MongoDB's

**Found by** an independent, model-run check of the answers of reads.

**How it showed.** 02:30 on 31 October 2021 in Berlin was read as 00:30 UTC.

**Cause.** The earlier instant was always taken.

**Fix.** The later one is taken east of UTC, and `$dateAdd` keeps its start's offset.

**Test.** `test_a_time_that_occurs_twice_is_read_as_on_mongodb` and `test_adding_days_into_a_repeated_hour_keeps_the_offset`.

**Cost.** None.
