# KB1204: the manual's way back revived dropped users and old passwords

A model-run review of 0.6.0's manual and journal found it. The manual gave the way back `--no-users`.

**Cause.** One user with a role that MongoDB lacks, such as the archiver's, stopped a mirror with users.

**Fix.** A way back carries such a user without that role, and `check` names it. Skipping the user would have kept its old password working. The manual no
longer has the flag.

**Test.** `test_the_way_back_carries_users_beside_roles_that_mongodb_lacks` in `tests/e2e/mirrors/test_mirrored_users.py`.
