# KB1483: a `$out` that a leader of 0.6.0 leaves behind is never dropped

This bug is open, and no safe fix exists. A model-run tester found it, by stopping the old leader of a rolling upgrade during a `$out`.

**Cause.** A leader now drops only a collection that [is marked](kb1196-users-collection-taken-for-an-output.md) as an unfinished result, and release 0.6.0 sets no mark.

**Why it stays.** Take two histories under 0.6.0. In one, a `$out` creates `tmp.underway_out.1.<16 digits>` and inserts into it. In the other, a user does the same with `create` and `insert`, as the restore of a dump does.
Both log the same creation and the same documents, and leave the same catalog. The first must be dropped and the second must not. Dropping such names once, when the set version rises to 8, was considered and
rejected: it would turn some wasted space into lost data.

**Test.** `tests/known/test_saved_results.py`. Let a running `$out` end before you stop the last leader of 0.6.0, or drop its collection afterwards.
