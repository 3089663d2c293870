# KB1612: a rename as a build ended still failed `prepareUnique`

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside renames in a loop, 14 of 25 `createIndexes` with `prepareUnique` got error 26. The index was built, and took duplicates.

**Cause.** The change names its collection, and a rename could be logged between the choice of that name and the change.

**Fix.** If the name is gone and the collection still has the index, the request tries again under the new name.

**Test.** `test_prepare_unique_follows_renames_as_its_build_ends`.
