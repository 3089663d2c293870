# KB1756: a paused `$merge` job held up runs into its target's old name

**Found by** a model-run tester.

**How it showed.** After a rename of a paused job's target, a `$merge` into a new collection of the old name failed with error 117, or waited.

**Cause.** Every turn held up later ones by its name at the start, as well as by its collection's id.

**Fix.** A job's turn holds others up only by the id. An atomic run looks its id up under the lock by which turns arrive, so it cannot miss a collection that an earlier job has just created.

**Test.** `test_a_paused_job_keeps_the_turn_of_its_collection_and_not_of_its_old_name`.
