# KB211: `index create --hidden` passed on a visible index

**Found by** an independent, model-run check of the latest fixes, as a lead.

**How it showed.** The command said that the collection already had the index, and exited with 0. So did a plain `create` of a hidden index.

**Cause.** `createIndexes` does not count `hidden` as a difference, so that an application's own call at its start passes while an index is hidden.

**Fix.** The command line compares the flag itself, fails, and names `collMod`.

**Test.** `test_create_fails_if_the_index_differs_only_in_being_hidden`.

**Cost.** One more request.
