# KB31: overlapping commands aborted a transaction

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** With `Promise.all` in a Node.js transaction, it never committed, or branches that were still running stored their lines
outside it.

**Cause.** A second command was taken as a sign that the client had given up on the first.

**Fix.** Each transaction has a line of commands. A command holds its turn from admission to its reply. `abortTransaction` does not wait,
since its client has given up on the others.

**Test.** `tests/e2e/test_transaction_life.py`: `test_overlapping_commands_wait_their_turn`.

**Cost.** Each command of a transaction takes one more round of its event loop.
