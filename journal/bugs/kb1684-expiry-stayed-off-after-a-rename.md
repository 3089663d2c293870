# KB1684: `abort --forget` left a renamed collection's expiry off

A model-run test of the fix for KB1629 found it. **How it showed.** `run` was killed just after it had followed a rename, and the MongoDB target's TTL index then stayed at 2,147,483,647 s.

**Cause.** A pair's new name is saved after the rename, and `ResumeExpiry` looked for the saved name.

**Fix.** It finds the collection by its UUID.

**Cost.** One more listing in the pause, for a MongoDB target with TTL indexes.

**Test.** `test_so_does_one_that_is_kept_just_after_a_rename` in `mirrors/test_giving_up.py`.
