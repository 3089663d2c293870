# KB1291: a sorted search failed on a document past its limit

**Found by** an independent, model-run check of 0.6.0. Sorted by score, the search answered on the leader and failed on a member that still built the index.

**Cause.** The sort of a `$text` search let any failure of the filter out, and only the index passes over low scores.

**Fix.** A failing document is sorted along with the matches, and its error is raised only if the reader reaches it. That holds for the other branches of a `$or` too.

**Test.** `test_a_sorted_search_fails_only_on_a_document_that_is_reached`.

**Cost.** In a sorted search with `$expr`, the other branches of a `$or` scan the collection.
