# KB903: a migration in place ends snapshot sessions

This bug is open. It came with the fix of [KB825](kb825-a-turn-that-the-set-could-not-spare.md), and independent, model-run checks met it as error 239.

**Cause.** A session's snapshot keeps the old copy's tables, which the turn must free. So the member drops every such snapshot.

| Weighed, and not built | Why |
|---|---|
| Wait for the sessions, or stay aside until the dropped snapshots have expired | No member learns that a session has ended, so each turn would take 310 s longer after any snapshot read. That is KB825, and `test_a_snapshot_session_keeps_no_member_aside` forbids it |
| Wait only for snapshots that were read lately | A member sees only its own reads, and the session's next read may go to any member |
| Keep the snapshots, but not for the migrating collection | It would spare other collections. The store would have to free one collection's tables beneath a snapshot, and refuse only that collection's reads |

For the migrating collection itself, a turn that frees the old copy at once and a session that can still read it exclude each other.

**Test.** `tests/known/test_snapshot_beside_a_turn.py`.
