# KB1492 (rank 3, NEW: 0.6.0 passes): a true retry is refused in a program that awaits everything and has no failed write

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`retry_after_empty_transaction.py` with `cutter.py` (2 of 2; `--control` passes). Breaks W1. applications.md excuses only "the write that follows a failed write".
In an explicit session of asynchronous PyMongo, a `with_transaction` that sends nothing uses a number. The next write logs a skip. If its reply is lost, the retry gets 117, and the program an error for a write that ran.
By reading, not run: `StoredNumber` gives 0 once a record has expired, so the first write after an hour without writes is a skip too, also in an implicit session that reads keep alive.
