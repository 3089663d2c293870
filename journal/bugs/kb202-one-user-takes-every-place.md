# KB202: one user could take all the room for transactions, or for cursors

**Found by.** An independent, model-run check of the fix of KB74. The cursors and the memory were found while fixing it.

**How it showed.** A user with any role opened 10,000 transactions, and every other user's were refused for a minute. 256 MiB of
uncommitted writes did the same, and idle cursors did it to every read of more than one batch.

**Cause.** Each limit was one count for the member, first come, first served.

**Fix** (`src/runtime/shares.h`). Each is counted by user. At the limit, the user who holds the most loses a transaction or a cursor to one
who holds less, and is otherwise refused as before. A fixed quota would have lowered the limits for a set that has one application.

**Test.** `tests/e2e/test_fair_shares.py`.

**Cost.** A map lookup for each transaction, statement in one, and cursor batch. Without `--auth` all clients are one user, and any of them
may kill the others' sessions anyway.
