# KB64: during a replacement, dropping the new key dropped the old index

**Found by** an independent, model-run check of jobs.

**How it showed.** `dropIndexes` with the key of an unfinished replacement removed the committed unique index too.

**Cause.** The key was turned into a name, and a drop takes every index of that name.

**Fix.** If only the successor has the key, the leader aborts its job. A change by key is also refused if the key has left the name by the
time that it is logged.

**Test.** `test_dropping_the_new_key_keeps_the_old_index` in `tests/e2e/test_index_pairs.py`.

**Cost.** None.
