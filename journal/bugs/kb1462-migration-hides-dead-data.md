# KB1462: a waiting migration hid dead data from the sweeper

**Found by** a model-run tester of this release's fixes.

**How it showed.** After 150 MB were deleted from another collection, the tables still took 144 MiB a minute later, and the migration still waited for 1 MiB.

**Cause.** The sweeper counted the whole collection as live in the new copy's family, however little had been copied.

**Fix.** It counts the share that the new copy's tables are of the old copy's.

**Test.** `test_a_delete_frees_space_for_a_migration_that_has_begun`.
