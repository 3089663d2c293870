# KB1311: a limited migration in place never ended under steady inserts

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The member stayed aside at 99%, and its backlog grew to 108,000 for a collection of 3,000.

**Cause.** The replay charged each deferred document to the limit, and new inserts landed ahead of it.

**Fix.** It [charges only the backlog](../design/limits-and-traffic.md) that it finds when it first meets a limit, and that for no more than the
documents that were scanned.

**Tests.** `test_a_migration_ends_in_place_and_beside_the_old_copy`.

**Cost.** A limited replay first reads its buffer once, to count it.
