# KB1412 (rank 3). A transaction within the limits passes every statement, and cannot commit

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

- **Script:** `transaction_outgrows_log_entry.py`.
- **Promise:** T11, O1.
- **Trigger:** 76,000 updates (15.7 MiB) that alternate between two indexed collections with images and names of 250 bytes. It is contrived.
- **What happens:** the commit fails with 10334, "the write would log over 64 MiB at once".
- **Cause:** `Draft::DescribeInOrder` (src/write/draft.cc) repeats the namespace for each run of writes, beside the document, its image and its old key fields. No limit of the transaction bounds that sum.
- **Control:** the same writes, one collection after the other.
