# KB63: `createIndexes` and `index create` succeeded for an index that was dropped unbuilt

**Found by** two independent, model-run checks: one of jobs, and one of the operator's tools.

**How it showed.** One index of a build of two was dropped. The callers that had asked for it were told that it was done.

**Cause.** Both waited for the job, which commits with the indexes that it has left.

**Fix.** A caller keeps the names that it wants of each job, and fails with 276 as soon as the job no longer lists one. `prepareUnique` is
set only on an index that one of the caller's jobs built.

**Test.** `test_a_caller_fails_if_one_of_its_indexes_is_dropped_unbuilt` in `tests/e2e/test_index_pairs.py`.

**Cost.** None.
