# KB462: west of UTC, a repeated hour was still an hour off from MongoDB's

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** 01:30 on 1 November 2026 in New York was 05:30 UTC, and 06:30 on MongoDB.

**Cause.** KB52's rule, the earlier instant west of UTC, was wrong. Its test expected 05:00 UTC for 01:00 on 5 November 2017 in New York.
MongoDB 7.0.34 and 8.0.23 both give 06:00, so that value was replaced.

**Fix.** The rule was fitted to MongoDB's answers at every change of the clocks from 1972 to 2022. A repeated time is summer time if the zone had summer time on
1 January 1970, or for `$dateAdd`, if its start has. The few old changes that still differ are probably from different editions of the zone files. All of 12,144 additions
around the changes of 2012 to 2021 now agree with 8.0.23, where 97 differed.

**Test.** `test_a_time_that_occurs_twice_is_read_as_on_mongodb`.

**Cost.** Such a time, converted again, is an hour from what 0.5.0 stored.

**Left as it was.** `$dateTrunc` begins a day at its first midnight. MongoDB can take the second, and the manual now says so.
