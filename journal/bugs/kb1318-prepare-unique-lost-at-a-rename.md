# KB1318: prepareUnique was lost at a rename

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A collection was renamed while `createIndexes` with `prepareUnique` built. The command failed with error 26, and the index took duplicates.

**Cause.** After the build, the command looked for the collection by the request's name.

**Fix.** It follows the collection's id. Rights and write blocks are checked as for any change.

**Test.** `test_prepare_unique_survives_a_rename`.
