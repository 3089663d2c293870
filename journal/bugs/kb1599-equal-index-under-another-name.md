# KB1599: a firm's `check` passes and its `finish` fails, if the target's empty collection has the same unique index under another name

A model-run test of the fixes for 0.6.1 found it.

**How it showed.** `finish` said "cannot copy the indexes of shop.c: Index already exists with a different name", and the source went on.

**Cause.** An empty collection does not count as shared, so its indexes are matched by name.

**Fix.** An index with the same entries, under a name that the source lacks, is judged as in a shared collection. It either serves as the copy, or `check` names the difference.

**Test.** `test_an_empty_collections_index_is_matched_under_any_name` in `mirrors/test_firm_definitions.py`.
