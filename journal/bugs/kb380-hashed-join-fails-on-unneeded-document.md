# KB380: an index on a join's foreign field decided whether it failed

**Found by** an independent, model-run check of the stock clients.

**How it showed.** A `$lookup` whose pipeline divided by zero in a document that no result needed answered with an index, and failed with error 2 without one.

**Cause.** After its first scan, a join reads a hash table through plain stages. Only a plan merges leading conditions, and places a failure in a sort's order.

**Fix.** If a condition fails in a hashed join, that input runs again through a plan that scans. Both read in one order, so matches that were handed on are skipped.

**Test.** `test_a_join_fails_only_on_a_document_that_is_reached`.

**Cost.** One scan for each input that meets such a document, and a copy of each hashed input's stages. Matches with `$rand` cannot be found again once a part of
them has been handed on, so such a join before an `$unwind` is never hashed (`test_a_join_by_chance_answers_alike_with_a_hash_table`). The first form of this fix caused [KB402](kb402-replanned-join-repeats-matches.md).
