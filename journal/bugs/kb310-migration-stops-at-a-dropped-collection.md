# KB310: `migrate --all` stopped at a collection that was dropped meanwhile

**Found by** a model-run check of the operator's tools, as a lead.

**How it showed.** The command exited with 1, and left the remaining collections in their old format. So did the migration of a database.

**Cause.** It lists the collections once, and any failure ended the loop.

**Fix.** A collection that is dropped before its turn, or during its job, is reported and passed over. One that was named by itself still fails the command.

**Test.** `test_a_migration_of_many_collections_passes_over_those_that_are_dropped`.

**Cost.** None.
