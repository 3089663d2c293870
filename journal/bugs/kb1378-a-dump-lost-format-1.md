# KB1378: a dump did not carry format 1

An independent, model-run check of 0.6.0 found it. In a set whose default is format 2, such a collection came back in format 2.

**Cause.** The options named the format only if it had a cluster field.

**Fix.** They name it unless both it and the set's default are format 1. Naming it always would give every plain collection options, which programs compare.

**Test.** `test_the_options_that_a_dump_saves_carry_format_1` in `tests/e2e/backups/test_what_restores_keep.py`.
