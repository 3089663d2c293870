# KB1254: `finish` passed with a change of indexes that MongoDB rolled back

An independent, model-run check of 0.6.0 found it. The target lacked a unique index, and a TTL of one hour in place of a year deleted all its documents.

**Cause.** MongoDB lists its leader's uncommitted catalog, and a rollback has no event.

**Fix.** A listing of indexes, or a changed listing of collections, is used only after a linearizable read in the same term. Users are read with the read
concern `majority`. See [the design note](../design/mirror-witnesses.md).

**Test.** `test_a_change_of_indexes_that_mongodb_rolls_back_is_not_copied` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
