# KB1581: a `$text` search still failed on a document that ties with its results

**Found by** a model-run tester of the fix for KB213.

**Cause.** A search has a plan of its own, which left a failing document at its place among ties.

**Fix.** There too it comes after the results that tie with it, and without a sort after all matches.

**Test.** `test_a_search_puts_a_failure_after_the_matches_that_tie_with_it`.

**Cost.** In any search with `$expr`, the other branches of a `$or` scan the collection.
