# KB1532: a firm could not go back after a `$out` in the new set

A model-run check of the later fixes for 0.6.1 found it. The way back asked for a discard, and then failed in the same way for good. In 0.6.0 the second attempt had passed.

**Cause.** Each way back loaded the earlier pairs of collections, with the one that had gone.

**Fix.** A firm's way back pairs collections by their present names. One that either set has replaced is read again on both sides, which deletes the firm's stale documents.

**Test.** `test_a_firm_returns_from_a_set_that_has_replaced_collections` in `tests/e2e/mirrors/test_firm_definitions.py`.
