# KB1377: `underway update` accepted a pipeline that changed documents twice

An independent, model-run check of 0.6.0 found it. Setting `discount.amount` to `$discount` made `discount: {}`, which the second run then copied.

**Cause.** A dotted path creates its parent even if the expression has no value.

**Fix.** The command refuses a pipeline that may read the parent of a field that it sets. Refusing every dotted field would have refused safe updates that 0.6.0 ran.

**Test.** `test_a_pipeline_cannot_read_the_parent_that_it_creates` in `tests/e2e/cli/test_cli_input.py`.
