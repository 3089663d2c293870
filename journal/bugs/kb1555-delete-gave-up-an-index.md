# KB1555: a delete during a migration made every member give up an index

**Found by** a model-run tester of the fix of KB1226, which caused it.

**How it showed.** Deleting a document with a costly string of 0.6.0 during a migration made all members build its unique index again, and inserts waited meanwhile.

**Cause.** The live index could do without the key, but the new copy's could not, and apply gave the index up in both copies.

**Fix.** If only the new copy is at fault, apply abandons that copy, and the migration starts again. That also ends a scan which waits for the key. A job now allows for its copy to go
while it runs.

**Test.** `test_deleting_a_run_of_marks_during_a_migration_keeps_its_index`.
