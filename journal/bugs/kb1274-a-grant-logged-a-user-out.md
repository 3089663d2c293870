# KB1274: a grant during a mirror logged the application out of the target

An independent, model-run check of 0.6.0 found it. Every write of a client that had connected before the switch failed.

**Cause.** The mirror carried any change by dropping the user and making another.

**Fix.** Users change in place: inside `_mergeAuthzCollections` on Underway, and by an update of `admin.system.users` on MongoDB. Neither needs a staging
collection.

**Test.** `test_a_change_of_a_user_does_not_log_it_out_of_the_target` in `tests/e2e/mirrors/test_mirrored_users.py`.
