# KB1411 (rank 3). One transaction within the limits is refused as a transient overload at every try

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **Script:** `lone_transaction_is_overload.py` (`--merge`: an atomic `$merge`).
- **Promise:** T11, RP8, O1, O11.
- **Trigger:** an idle leader. One transaction or `$merge` changes three indexed fields of 100,000 documents (15.8 MiB) whose `_id`s have 130 bytes. Deleting and inserting 16,750 documents with `_id`s of 1 KB does it too.
- **What happens:** error 262, "too many writes are waiting", with `TransientTransactionError` or `RetryableError`. The labels and the manual say to send it again, and it can never pass.
- **Cause:** `Transaction::bytes()` (src/write/transaction.h:58) counts four copies of each `_id`, so one legal transaction passes `Transactions::kMaxOpenBytes`, the 256 MiB for all, in `Transactions::Finish`.
- **Control:** the long string is in another field.
