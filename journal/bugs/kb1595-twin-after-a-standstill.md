# KB1595: twin writes are both acknowledged while one runs, if their client stands still between them

A model-run test of the fix for [KB1490](kb1490-slow-twin.md) found it. This bug is open.

**How it showed.** Two equal `$inc` of a new session of asynchronous PyMongo waited for a full pool. The first went out, another task computed for 3 s, and the second took that task's
connection. Both were acknowledged, and one ran. No leader changed and no connection closed. The application broke the manual's rule against overlapping writes in a session.

**Cause.** A repeat is doubted until 2 s after the member's reply, but the client had not read that reply.

**No fix was tried.** The twin looks like a true retry on a warm connection after a silence, so a longer doubt would refuse such retries. It may have no other fix.

**Test.** `tests/known/test_late_twin.py` shows it with raw connections.
