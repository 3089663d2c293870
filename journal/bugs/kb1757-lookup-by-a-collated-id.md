# KB1757: `updateLookup` ignored the default collation of `_id`

**Found by** a model-run tester.

**How it showed.** `"ann"` was updated and deleted, and `"Ann"` inserted. The update's event had a null document, where MongoDB's has `"Ann"`.

**Cause.** The lookup went by the bytes of the `_id`.

**Fix.** If those find nothing, it asks the collection's collated index of `_id`.

**Test.** `test_a_lookup_finds_an_id_that_the_default_collation_makes_equal`.

**Left.** A member that is building that index again still looks only by bytes.

**Expected failure.** `test_a_lookup_finds_an_id_that_the_collation_makes_equal` in `tests/known/test_lookup_in_a_rebuild.py`. A disk that seems full holds the build.
