# KB1240: one read with many outputs took gigabytes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A thousand `$rank`s over a sort key of 4 MB, or tens of thousands of `$percentile`s with one long list from a variable, took a member past 4 GB.

**Cause.** Each output kept its own copy, and none was charged to the request. The default of `$shift` had been charged already.

**Fix.** They are charged, so the request fails at its limit of memory.

**Test.** `test_many_outputs_stay_within_a_requests_memory`.
