# KB1268: a `dropDatabase` that MongoDB refused cost the target its views

An independent, model-run check of 0.6.0 found it. `finish` passed without them.

**Cause.** After that refusal MongoDB still stores the database's views, but neither lists nor serves them until it reloads them, as at a restart.

**Fix.** The mirror reads `system.views` too, which is one more request for each database that has it. In a target it first creates each forgotten view of its
own again.

The first version read that collection only if no view was listed, and did not create any again. A load then ended with two views that only the target listed. A
trial showed that MongoDB can list a new view beside forgotten ones, and that it acknowledges the drop of a forgotten view without dropping it.

Under logins no role may read that collection. So the mirror now uses `$listCatalog`, one request for all databases. See [KB1533](kb1533-a-wrong-count-of-views.md).

**Test.** `test_root_mirrors_the_views_that_mongodb_has_forgotten` in `tests/e2e/mirrors/test_mirrored_users.py`, and `test_a_drop_of_a_database_that_mongodb_refuses_leaves_its_views` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
