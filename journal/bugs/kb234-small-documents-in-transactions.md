# KB234: open transactions of small documents took gigabytes, and none was refused

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** 26 transactions that had each inserted 100,000 documents of only an `_id` took 3.1 GB.

**Cause.** A transaction counted only its documents and index entries. Each document also has a lock and a place in two maps, and a lock's
empty `std::deque` of waiters alone took over 500 bytes.

**Fix.** The waiters are a list, and each document counts 600 bytes and four copies of its `_id`. The fifth such transaction is now refused,
with the member at 231 MiB.

**Test.** `tests/e2e/test_write_memory.py`: `test_each_document_of_an_open_transaction_counts_with_its_lock`.

**Cost.** The 256 MiB hold about 400,000 uncommitted documents.
