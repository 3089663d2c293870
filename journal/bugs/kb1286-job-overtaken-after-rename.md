# KB1286: after a rename, a repeated statement overtook its own job

**Found by** an independent, model-run check.

**How it showed.** The repeat was acknowledged first, and the first run then overwrote the client's next write.

**Cause.** Requests took turns by a digest that includes the collection's name.

**Fix.** A statement also waits for any job with its digest and its collection's id. While a request runs as a job, its turn is bound to that id, so the same statement on
a new collection of the old name does not wait.

**Test.** `test_a_job_stays_with_its_collection_through_a_rename` in `tests/e2e/writes/test_statement_controls.py`. Release 0.6.0 already fails it at the new field
`docsPerSecond`, so only the original scripts show the old behaviour.
