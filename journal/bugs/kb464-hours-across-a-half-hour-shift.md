# KB464: `$dateDiff` was an hour off across a shift of half an hour

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** Across Lord Howe's change of the clocks, a count of hours could differ by one from MongoDB's.

**Cause.** Both ends were placed on the clock of the start.

**Fix.** Each end is placed on its own clock, and the whole hours of the shift are taken off. All of 12,144 differences around changes of the clocks agree with MongoDB 8.0.23.

**Test.** `test_hours_are_counted_on_the_local_clock`.

**Cost.** One more look-up of the zone.
