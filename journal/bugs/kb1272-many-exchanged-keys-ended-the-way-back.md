# KB1272: one statement that exchanged many unique keys ended the way back

An independent, model-run check of 0.6.0 found it. After 300,000 numbers were reversed, `run` exited with a false conflict.

**Cause.** It gave up at 100,000 refused documents, while the events that free their keys were on their way.

**Fix.** Past a limit, which now counts bytes, the mirror forgets the list. It copies the collection again once the stream has passed those reads. Only the
third such overflow in a row is a conflict.

**Test.** `test_more_refusals_than_can_be_listed_are_no_conflict` in `tests/e2e/mirrors/test_one_collections_trouble.py`.
