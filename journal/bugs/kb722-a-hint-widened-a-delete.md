# KB722: a hinted delete removed more than on MongoDB

**Found by** an independent, model-run check.

**How it showed.** `deleteMany({})` with a hint on a sparse index deleted all 100 documents, where MongoDB deletes the 2 that the index holds. A hint that might miss a match was ignored.

**Fix.** A write is refused if its hinted index is sparse or partial and may lack a match, whether or not that index is ready.

**Test.** `test_hinted_writes.py`.
