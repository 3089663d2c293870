# KB1754: `collMod` made a text index unique

**Found by** a model-run tester.

**How it showed.** `prepareUnique` and then `unique` succeeded on a text index. A restore of its dump failed with "a text index cannot be unique".

**Cause.** Only the parser of a new index had the check.

**Fix.** `collMod` refuses `unique` for a text index. `prepareUnique` is still accepted, since dumps and mirrors of a prepared text index work and would otherwise stop. A stored unique one is left as it is, and
the manual says what to do before a dump.

**Test.** `test_a_text_index_cannot_be_made_unique`.

**Expected failure.** `test_a_dump_of_a_unique_text_index_restores` in `tests/known/test_stored_by_0_6_0.py`. It creates the index as it is listed, as a restore does.
