# KB1679: a discard put an index back without `prepareUnique`

A model-run test of the fix for KB1603 found it. **How it showed.** After `abort --discard`, an index that the target had before took duplicates.

**Cause.** `PutBack` built the index as for a copy, which gets that option only at the end.

**Fix.** It builds the index with the option.

**Test.** `test_a_discard_leaves_what_the_target_had_under_the_same_names` in `mirrors/test_others_data.py`.
