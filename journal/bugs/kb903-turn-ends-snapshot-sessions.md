# KB903: a migration in place ended snapshot sessions on every collection (narrowed)

**Found by** independent, model-run checks, which met it as error 239. It came with the fix of [KB825](kb825-a-turn-that-the-set-could-not-spare.md).

**Cause.** A session's snapshot keeps the old copy's tables, which the turn must free. So the member dropped every such snapshot.

**Fix.** The member now keeps a part of each: the same version of the store, under a schema that lacks the migrating collections. The reclaimer frees whatever no schema in use names, and a read of
a closed collection gets error 239. New sessions get a whole snapshot. If the turn runs out of room, the parts are dropped too, since they keep old versions.

| Weighed, and not built | Why |
|---|---|
| Wait for the sessions, or stay aside until the dropped snapshots have expired | No member learns that a session has ended, so each turn would take 310 s longer after any snapshot read. That is KB825, and `test_a_snapshot_session_keeps_no_member_aside` forbids it |
| Wait only for snapshots that were read lately | A member sees only its own reads, and the session's next read may go to any member |

**Test.** `test_a_snapshot_session_reads_other_collections_after_every_turn`, which also reads a collection that was dropped before the turns.

**Cost.** One more allocation for each step of the store. During a turn, sessions keep old versions of other collections on a tight disk.

**What is open, and why.** A session still cannot read the migrating collection. A snapshot may need the old version of every document, and the disk has no room for two copies, or there would be no turn. So a
member's turn and its promise to a live session exclude each other. A driver sends nothing when a session ends, so a member cannot tell an ended session from an idle one for five minutes. The only way out is to delay
the turns by that long, which is KB825. `tests/known/test_snapshot_beside_a_turn.py` shows it.
