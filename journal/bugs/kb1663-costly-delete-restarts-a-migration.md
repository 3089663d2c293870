# KB1663: deleting a costly document starts a migration over

This bug is open. A model-run test of the fix for KB1555 found it.

**How it shows.** Release 0.6.0 had stored a long run of combining marks under an index with a collation. Its delete, late in a migration's scan, made all three members scan again from the start.

**Cause.** A delete must name the document's entries in the next copy, and making their keys can take hours. So the member gives up that copy, which was the chosen cost of KB1555's fix.

**No fix was tried.** It costs work, and no data. The manual advises deleting such documents before a migration.

**Test.** `tests/known/test_costly_delete_in_a_migration.py`.
