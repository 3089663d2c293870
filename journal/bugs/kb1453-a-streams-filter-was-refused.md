# KB1453: a change stream whose filter named `tempusers` was refused

A model-run check of the first fixes for 0.6.1 found it. It was a stream of the whole set, by `readAnyDatabase`.

**Cause.** The fix of KB1355 took any text in a request on `admin` for a name.

**Fix.** Streams are not searched, since none covers `admin`.

**Test.** `test_lesser_roles_reach_no_collection_that_the_system_trusts` in `tests/e2e/security/test_dumped_users.py`.
