# KB903: a migration in place ended snapshot sessions on every collection (narrowed)

**Found by** independent, model-run checks, which met it as error 239. It came with the fix of [KB825](kb825-a-turn-that-the-set-could-not-spare.md).

**Cause.** A session's snapshot keeps the old copy's tables, which the turn must free. So the member dropped every such snapshot.

**Fix.** The member now keeps a part of each: the same version of the store, under a schema that lacks the migrating collections. The reclaimer frees whatever no schema in use names, and a read of
a closed collection gets error 239. New sessions get a whole snapshot. If the turn runs out of room, the parts are dropped too, since they keep old versions.

| Weighed at first | Why it was not built then |
|---|---|
| Wait for the sessions, or stay aside until the dropped snapshots have expired | No member learns that a session has ended, so each turn would take 310 s longer after any snapshot read. If it stayed aside meanwhile, that would be KB825 |
| Wait only for snapshots that were read lately | A member sees only its own reads, and the session's next read may go to any member |

**Cost.** One more allocation for each step of the store. During a turn, sessions keep old versions of other collections on a tight disk.

## The turn waits once

**Second fix,** which a model-run review proposed. A member that has got its turn goes on serving until the session snapshots that it then holds have expired. Later ones do not prolong that, so the job ends.
It keeps the turn meanwhile. The waits thus come one after another, and the leader's is last. In a set of three it outlasts every snapshot that the followers have narrowed, so the successor can serve every open session.

The review also had the member open no new sessions meanwhile. That was left out: it would refuse five minutes of sessions to save the few that are still open at the turn, and other members would open them anyway.

**Measured.** Three tight members, with a new session on the leader every 2 s, each read every 2 s for 295 s. Before, the turns ended after 8 s, and 8 of 66 reads got error 239.
Now they ended after 312, 624 and 936 s, and all 54,880 reads were right. That is one run each.

**Tests.** `test_sessions_beside_turns.py`. It replaces two tests that required the turns to end within two minutes of a session's start, which no member can do and also serve the session.
The first new one checks that every member serves throughout the wait, which is what KB825 asked for.

**Cost.** While sessions keep beginning, each turn comes 310 s later. Writes of that time can use up the room that the turn needed.

**What is open, and why.** A session that begins during a member's wait or turn cannot read the migrating collections on that member. It may need the old version of every document, and the disk has no room for two copies.
To wait for those too would never end. A member whose second copy has run out of room does not wait, since that copy could be discarded meanwhile. In a larger set two members can hold turns at once, so the
leader's successor may lack a snapshot. `tests/known/test_snapshot_beside_a_turn.py` shows the first case.
