# KB1540: a write that named a departed firm in each clause of a `$or` matched nothing

A model-run check of the later fixes for 0.6.1 found it. The old set acknowledged it.

**Cause.** Only the filter's top-level conditions were looked at.

**Fix.** A filter is refused if each way to match it has a blocked firm's equality, through `$and`, `$or` and `$in`.

**Test.** `test_a_filter_that_names_a_departed_firm_in_each_clause_is_refused` in `tests/e2e/mirrors/test_firm_definitions.py`.
