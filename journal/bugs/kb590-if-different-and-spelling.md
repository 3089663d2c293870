# KB590: `index replace --if-different` built the index on every run

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** With a partial filter whose fields were in another order than the old index's, three runs of one command made three builds.

**Cause.** The server keeps the old spelling of an equal filter, and the command compared filters as written.

**Fix.** The command compares them as the server does. So does its check that an index is being replaced.

**Test.** `test_if_different_knows_a_filter_in_another_spelling`.

**Cost.** The `client` module depends on `index`.
