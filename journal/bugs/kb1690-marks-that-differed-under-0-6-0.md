# KB1690: marks that differed under 0.6.0 outlast the upgrade

**Found by** a model-run tester of the fix of [KB723](kb723-pages-lost-rows.md).

**How it showed.** KB723 happens under 0.6.0, and the members still give different orders after the upgrade. A migration used to end that, and no longer does.

**Cause.** Each member has only its own marks, and a migration now carries them into the new copy. Replacing the index gives it a new id, with no marks.

**Attempt.** Not carrying the marks was tried. It brings KB723 back for every migration, which `test_a_member_that_migrates_later` shows, so the carrying stays. A member cannot tell a mark that all have from
one that only it has.

**Fix.** From set version 9, members report their marks, and [the leader logs the union](../design/shared-marks.md).

**Test.** `test_members_have_one_order_after_an_upgrade` in `test_shared_marks.py`.
