# KB466: an upsert omitted a field that every clause of a `$or` fixed

**Found by** an independent, model-run check of queries against MongoDB.

**How it showed.** An upsert with `{$or: [{a: 1}, {a: 1}]}` inserted no `a`, so each repeat inserted again. MongoDB 7.0 does the same, but 8 sets it.

**Cause.** Only equalities outside a `$or` were copied.

**Fix.** A `$or` that lists one value of one path counts as that equality.

**Test.** `test_an_upsert_copies_the_one_value_that_an_or_lists`.

**Cost.** None.
