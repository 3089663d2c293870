# KB1271: no mirror from MongoDB 7.0.0 to 7.0.12 could finish

**Found by** an independent, model-run check of release 0.6.0.

The mirror sent `bypassEmptyTsReplacement` with its own records in the source, and those releases lack that field.

**Fix.** Only mirrored documents get the field now. No such release was at hand, so a proxy stood in for one. A MongoDB target still needs 7.0.13, and `check` tries a write to see that.

**Test.** `test_a_source_gets_no_field_that_early_mongodb_lacks` in `mirrors/test_one_writer.py`, and `test_check_names_a_mongodb_that_is_too_old_to_be_a_target` in `mirrors/test_one_collections_trouble.py`.
