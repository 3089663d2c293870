# KB1599: a firm's `check` passes and its `finish` fails, if the target's empty collection has the same unique index under another name

A model-run test of the fixes for 0.6.1 found it. This bug is open.

**How it showed.** `finish` said "cannot copy the indexes of shop.c: Index already exists with a different name", and the source went on.

**Cause.** An empty collection does not count as shared, so its indexes are matched by name.

**No fix was tried.** Matching them by definition, or naming the conflict in `check`, is left to try.

**Test.** `test_a_firms_move_that_passes_its_check_finishes` in `tests/known/test_mirrors.py`.
