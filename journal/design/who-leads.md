# Who leads

## The problem

Five rules could move the lead, each with its own clock and memory: two in the leader (stuck, replaying), one in followers (deserting a stalled leader), two watches of gossip in
`replica/better_leader.cc`, and the job coordinator's choice of a successor. They undid one another, so side channels had grown between them. The watch for a slow majority alone had
seven bugs in a row, the last being KB710, because it predicted the speed of links that nobody had measured. `4334d7e` still has all of them.

## Options

| Option | Verdict |
|---|---|
| Mend the prediction again | A patch existed for KB710. It left KB374, where no member is a good successor |
| Forward through a bridge | Chosen. Each of the watches' handovers needed a follower that heard both sides, and such a follower can forward instead |
| Routes of several hops | Not built. No earlier rule covered a chain either |
| Forward inside `raft::Node` | Not built. Gossip must take the same detour, and the driver's filters must see the inner message. So `raft::Routes` only decides, and the driver and the simulator both carry |
| Each member ranks its own indexes | Not built. A follower that has not applied the newest marker would call itself complete, and a 0.5.2 member could not say. The coordinator already has exact reports, so it rates, and consensus ranks |

## The ranking

`raft/fitness.h` is one tuple. It chooses when to hand over, to whom, and the order of standing after a crash.

The first sketch had "has not got stuck lately" as the first field. A leader without a unique index would then hold inserts for ten minutes, beside a holder that had once been stuck. So
"works now" comes first and "trusted" comes after the indexes, and distrust lengthens the wait instead.

## Priority 0

A member with priority 0 may hold the only log that can win. It then leads without serving, and hands over. Deciding when it stands took three tries in the simulator.

| It stands | Seeds without a leader |
|---|---|
| When it has refused a candidate for a shorter log | 19 of 3,000: the only electable member had an empty disk |
| Also for an empty log | 1 of 8,000: after a force, an emptied member asks for no votes |
| Also when an electable member has backed it for 0.8 s and nobody leads | None of 100,000 |
