# KB21: on a disk that stalls, a steady client took the refusals of another's flood

**Found by** the project's own runs on capped disks ([overload](../design/overload.md)).

**How it showed.** With the log's syncs hung and one client's flood filling the queue, all 20 writes of a quiet client were refused.

**Cause.** A client's share was a part of the recent admissions, and a queue that does not drain admits nobody.

**Fix.** A full queue keeps a reserve, as large as the queue that is always allowed, for clients that ask less than half of an equal share. It is renewed only
once the queue drains. All 20 writes were then taken, and the flood got 8 more places than its 1,024.

**Test.** `Backlog.AStallKeepsAReserveForAClientThatAsksLittle`.

**Cost.** In a stall up to 1,024 more writes, and 128 more long requests in each pool, can wait.

## The rest of KB21

[A flood changed the leader](kb21-a-flood-changes-the-leader.md), and [a slow member kept its readers](kb21-slow-member-keeps-its-readers.md). Both are fixed.
[Stalls after a kill](kb21-stalls-after-a-kill.md) were not reproduced.
