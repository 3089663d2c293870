# KB795: a commit that was sent again got error 100, though it had committed

**Found by** an independent, model-run check, by reading, and then reproduced over a raw connection. PyMongo resends with `w: "majority"`, and so never met it.

**Cause.** A `w` larger than the set is refused before a write. If the set had shrunk since the first attempt, that refusal denied a commit.

**Fix.** Only a transaction whose commit has not begun is refused so. Any other gets its outcome, with a `writeConcernError`.

**Test.** `test_a_commit_that_is_sent_again_to_a_set_that_has_shrunk_is_not_denied`.
