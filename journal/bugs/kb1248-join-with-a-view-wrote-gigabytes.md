# KB1248: a `$lookup` from a view of 1 MB wrote 1.7 GiB

**Found by** an independent, model-run check of 0.6.0.

**Cause.** The view was hashed although an index served the join, and the table held a whole document for each element of the joined array.

**Fix.** The table holds each document once, and its records point to that. A view is [not hashed for the inputs that an index serves](kb1289-join-changed-its-order.md).

**Test.** `test_a_join_with_a_small_view_writes_little`, with the index and without.

**Cost.** A table that has moved to disk reads once more for each match.
