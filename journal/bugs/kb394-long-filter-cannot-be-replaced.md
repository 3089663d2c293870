# KB394: a partial filter past the limit could not be replaced, and blocked every new index

**Found by** an independent, model-run check of the operator's tools. The fix for KB79 caused it.

**How it showed.** After an upgrade from 0.4.1, `index replace` refused to rewrite a long `$or` as `$in`. An index with no filter was refused too.

**Cause.** The leader summed the conditions of all indexes, whatever the change added or replaced.

**Fix.** The sum leaves out what the new job replaces, and matters only if that job adds a filter.

**Test.** `test_that_limit_allows_a_replacement_and_an_index_with_no_filter`.

**Cost.** While a replacement builds, a collection can have twice the conditions.
