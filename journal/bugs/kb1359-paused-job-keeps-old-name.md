# KB1359: a paused statement job kept its collection's old name

**Found by** an independent, model-run check.

**How it showed.** After a rename to another database, the old database's users controlled the job. `underway update` joined it for a new collection, and `mirror finish`
did not wait for it.

**Cause.** The name came from the job's record, and a paused job logs nothing.

**Fix.** `ListStatements` takes an unfinished job's name from the catalog, by the collection's id. Every listing and every check of rights goes through it.

**Test.** `test_a_job_stays_with_its_collection_through_a_rename` in `tests/e2e/writes/test_statement_controls.py`. Release 0.6.0 already fails it at the new field
`docsPerSecond`, so only the original scripts show the old behaviour.
