# KB404: of two partial filters past the limit, neither could be replaced

**Found by** an independent, model-run check of the fix for KB394.

**How it showed.** After an upgrade, `index replace` refused to shorten either one.

**Cause.** The other filter alone kept the sum past the limit.

**Fix.** A job is refused only if it adds more conditions than it replaces.

**Test.** `test_that_limit_allows_a_replacement_and_an_index_with_no_filter`.

**Cost.** None.
