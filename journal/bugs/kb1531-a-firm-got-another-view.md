# KB1531: a firm's move passed although a view differed

A model-run check of the later fixes for 0.6.1 found it. After a `collMod` in the source, the firm's total was 1,200 there and 1,000 in the target.

**Cause.** A firm's move only creates what is missing, and compared nothing that existed.

**Fix.** `check` and each match compare views, validators and the other options, and fail while they differ. Following the change was rejected, since other firms may use that view.
A target whose validator differs on purpose is now refused.

**Test.** `test_a_move_stops_while_a_view_or_a_validator_differs` in `tests/e2e/mirrors/test_firm_definitions.py`.
