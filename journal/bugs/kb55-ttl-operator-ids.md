# KB55: a document whose `_id` was like `{$id: 1}` never expired

**Found by** an independent, model-run check of the write path.

**How it showed.** The document outlived its date for good, with nothing in the log.

**Cause.** Expiry deleted by the filter `{_id: VALUE}`, in which such a value is read as an operator.

**Fix.** The filter is `{_id: {$eq: VALUE}}`.

**Test.** `test_an_id_that_looks_like_an_operator_expires`. **Cost.** None.
