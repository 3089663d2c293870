# KB1689: a failed large update marked an index only on members that had built it

**Found by** a model-run tester of the fix of [KB723](kb723-pages-lost-rows.md).

**How it showed.** An `updateMany` that would have written nested arrays ended by `maxTimeMS`. A member that built the index later gave another order, for good.

**Cause.** A piece marks a target at once, and the mark outlasts dropped pieces. For an index that was not complete, only removed versions were marked, since a scan would meet the new one. It never existed.

**Fix.** A new version in a piece marks such an index too.

**Test.** `test_a_member_that_builds_after_a_large_update_has_failed` in `test_pages_after_jobs.py`. Its first form failed the update by a type error, which comes before any piece, and so passed without
the fix. A duplicate key comes after them.

**Cost.** During a build, a large change makes the keys of its indexed arrays and subdocuments once more.
