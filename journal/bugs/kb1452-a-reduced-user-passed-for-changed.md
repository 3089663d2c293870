# KB1452: a user that went back without a role passed for changed in the next move

A model-run check of the first fixes for 0.6.1 found it. Its drop was then not carried.

**Cause.** The record had only the checksum of the reduced copy.

**Fix.** It has the original's too.

**Test.** `test_the_way_back_carries_users_beside_roles_that_mongodb_lacks` in `tests/e2e/mirrors/test_mirrored_users.py`.
