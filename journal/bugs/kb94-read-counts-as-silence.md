# KB94: a running read counted as its transaction's silence

**Found by.** An independent, model-run check of leads from reading the code.

**How it showed.** A transaction that others waited for was aborted five seconds into a long `aggregate`.

**Cause.** A transaction was idle as soon as a read had its view.

**Fix.** It is silent only while its line of commands (KB31) is empty, and since the last one replied.

**Test.** `tests/e2e/test_transaction_life.py`: `test_a_running_read_is_not_silence`.

**Cost.** None.
