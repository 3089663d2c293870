# KB34: a transaction could not pass a null key to another document

**Found by.** An independent, model-run check of the write path.

**How it showed.** It deleted the document without the unique field and inserted another, and every commit failed with 112.

**Cause.** The check of unique keys took a delete's stub, `{_id}`, for the document that stays, and the stub has the key null.

**Fix.** A deleted document holds no key.

**Test.** `tests/e2e/test_transaction_isolation.py`: `test_the_null_key_of_a_unique_index_passes_to_another_document`.

**Cost.** None.
