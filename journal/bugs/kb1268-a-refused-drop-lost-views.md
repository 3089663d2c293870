# KB1268: a `dropDatabase` that MongoDB refused cost the target its views

An independent, model-run check of 0.6.0 found it. `finish` passed without them.

**Cause.** After that refusal MongoDB lists none of the database's views until it restarts.

**Fix.** If a database has `system.views` and lists no view, the mirror reads that collection.

**Test.** `test_a_drop_of_a_database_that_mongodb_refuses_leaves_its_views` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
