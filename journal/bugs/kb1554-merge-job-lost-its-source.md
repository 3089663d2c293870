# KB1554: a `$merge` job whose source was renamed ended as done, with nothing merged

**Found by** a model-run tester of the fix for KB1211, which caused it. No release has it.

**Cause.** After a failover or a pause the pipeline runs again, by the names in it, and a name with no collection has no documents.

**Fix.** The job records each collection and view that its pipeline reads, at any depth. If one of those names has passed to another collection or to none, it fails with error 175, and has changed nothing.
Following a rename was rejected, since the names in joins and views would have to be rewritten too.

**Test.** `test_a_pipeline_that_runs_again_fails_if_a_source_has_lost_its_name`.
