# KB442: an overlapped command left its transaction (narrowed, still open)

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** In a Node.js `withTransaction`, one command of a `Promise.all` failed while another was opening a connection. That one then ran as a plain write, or
in the next try. Totals were doubled, or survived an abort, in 39 of 40 rounds. PyMongo's `asyncio.gather` did the same.

**Cause.** These drivers add a session's fields only once a command has its connection. The abort overtook the command.

**Fix.** A driver keeps its transaction until the abort is answered. So for these drivers the member aborts at once, and answers only when the connections that the
same client was opening have been used or have fallen silent (KB522), and after 2 s at the latest. The command then carries the old number, and is refused.
The finder's script has no wrong round of 40, with authentication or without.

**Test.** `test_an_answer_that_changes_a_session_waits_for_a_connection_that_is_opening`, `test_an_abort_leaves_an_asynchronous_driver_time_to_connect` and `NewcomersTest`.

**Cost.** Such an abort can take 20 to 250 ms longer just after its client has opened an idle connection. Each new connection takes a short lock a few times.

**Still open.** A branch that waits for something else, a connection that is slower than that or has not arrived, and an abort that no leader answers.
What the driver then sends is a valid plain write, or a valid command of the next try, so no server can refuse it. Refusing overlap would cause the very abort that lets commands out (KB31).
`tests/known/test_node_driver.py` shows it.

## Conflicts

A later check showed that an ordinary write conflict was enough, with no error in the program: a total was 2 where its firm had 1. For these drivers a conflict, a deadlock, a time-out on a lock and the
loss of an idle holder's locks now doom the transaction. It goes on at its snapshot, takes no further locks, and fails at the commit, which is sent only when every branch has ended.
One that found a newer version keeps the locks that it has, so that its next try passes, as before. The cost is that a doomed transaction runs to its end. The tests are in `test_deferred_conflicts.py`.

## Overload

A begun transaction of these drivers now waits for a busy pool or network thread. Only the hard limits on queues and memory still refuse its commands. The test is `test_branches_under_overload.py`.
It costs other clients some delay, by at most one long command for each open transaction.

## Why the rest stays

It was proposed to refuse a session's plain writes for some seconds after an abort. `tests/clients/lookalikes.js` runs two programs on the real driver. In one a late branch inserts a document after the abort.
The other awaits everything, catches the failure and records it in the same session. Their commands are equal, apart from session ids and cluster times, and none overlap. The first insert must fail and the second must be stored.
Node.js 7.10.1 and 8.0.0 have the same code for sessions as 7.10.0.
