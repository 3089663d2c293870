# KB1690: marks that differed under 0.6.0 outlast the upgrade (open)

**Found by** a model-run tester of the fix of [KB723](kb723-pages-lost-rows.md).

**How it shows.** KB723 happens under 0.6.0, and the members still give different orders after the upgrade. A migration used to end that, and no longer does.

**Cause.** Each member has only its own marks, and a migration now carries them into the new copy. Replacing the index gives it a new id, with no marks.

**Attempt.** Not carrying the marks was tried. It brings KB723 back for every migration, which `test_a_member_that_migrates_later` shows, so the carrying stays. A member cannot tell a mark that all have from
one that only it has. The members would have to report their marks at the upgrade, and the leader log the union. That was not built.

**Test.** `test_members_have_one_order_after_an_upgrade` in `tests/known/test_differing_marks.py`, an expected failure.
