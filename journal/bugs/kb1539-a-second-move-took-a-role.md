# KB1539: moving a database again took a user's role on the target's own data

A model-run check of the later fixes for 0.6.1 found it. The payroll application got error 13 as soon as `run` started.

**Cause.** The way back had cut the user's roles down, and the next move wrote that copy over the whole user.

**Fix.** A user with a role that no mirror could have given it, on data that the mirror leaves out, is the target's own. It stays as it is, and `run` says so. Merging the roles was rejected, since
a password that is set in the source would then open the target's other data.

**Test.** `test_a_second_move_takes_no_role_on_the_targets_data` in `tests/e2e/mirrors/test_mirrored_users.py`.
