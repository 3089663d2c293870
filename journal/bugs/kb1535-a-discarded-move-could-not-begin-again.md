# KB1535: a firm's move could not begin again after a discard

A model-run check of the later fixes for 0.6.1 found it. The next `run` refused the indexes that the first had left without uniqueness.

**Cause.** The discard deleted only documents, and `check` took even an empty collection for a shared one.

**Fix.** The discard makes those indexes unique, or says where it could not. `check` now treats an empty collection as `run` does. Dropping the collections was rejected, since another firm may
write to one at any moment.

**Test.** `test_a_discarded_move_can_begin_again` in `tests/e2e/mirrors/test_firm_definitions.py`.
