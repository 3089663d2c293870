# KB1450: the fix of KB1268 stopped mirrors with a MongoDB that has logins

A model-run check of the first fixes for 0.6.1 found it. Any database with `system.views` failed with error 13.

**Cause.** No built-in role may read that collection, and the tests of views had no logins.

**Fix.** Where it cannot be read, the mirror counts it. If it holds views and none is listed, the mirror fails and asks for a restart of that leader. That caused [KB1533](kb1533-a-wrong-count-of-views.md), whose fix replaced it.

**Test.** `test_root_mirrors_views_that_it_cannot_read_as_stored` in `tests/e2e/mirrors/test_mirrored_users.py`.
