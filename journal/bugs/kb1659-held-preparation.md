# KB1659: a held `prepareUnique` undid a later withdrawal

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside a restarted `updateMany`, `prepareUnique: true` timed out, and `prepareUnique: false` was acknowledged. The index then refused duplicates.

**Cause.** [KB1584's fix](kb1584-held-change-followed-a-drop.md) was in `ChangeCatalog`, which this command and `$out` do not use.

**Fix.** All three share `WhileAwaited`.

**Test.** `test_a_held_preparation_that_has_timed_out_does_not_follow_its_withdrawal`, and `test_a_held_build_of_an_out_that_has_timed_out_does_not_follow_its_drop`.
Without the fix, the held build of that `$out` created its unfinished result again after the drop.
