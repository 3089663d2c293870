# KB1534: a firm's way back revived documents in a renamed collection

A model-run check of the later fixes for 0.6.1 found it. The old set had renamed a collection, and 50 stale documents were live again after `finish`.

**Cause.** The way back forgot a pair whose copy had another name, and never looked at that collection.

**Fix.** It is refused while the old set has the firm's documents outside its pairs, and names two remedies. Deleting them unasked was rejected: the old set's applications use the new name,
and would find nothing there.

**Test.** `test_a_way_back_revives_nothing_under_another_name` in `tests/e2e/mirrors/test_firm_definitions.py`.
