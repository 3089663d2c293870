# KB1198: a collated index changed which of equal strings was returned

**Found by** a model-run reading of the manual. `distinct` and `$group` gave "ANN" before a caseless index, and "ann" after.

**Cause.** A scan returns the least of equal strings by its bytes. An index skipped the rest of a key after its first entry.

**Fix.** A collated index skips no values. Skipping unless the value is a string was rejected: the planner would count on the skips, and then fetch every document of a field of strings.

**Test.** `test_an_index_does_not_choose_among_equal_strings`.

**Cost.** `distinct` under a collation reads all its matches, also for a field of numbers in a collection with a default collation.
