# KB21: on a disk that stalls, a steady client took the refusals of another's flood

**Found by** the project's own runs on capped disks ([overload](overload.md)).

**How it showed.** With the log's syncs hung and one client's flood filling the queue, all 20 writes of a quiet client were refused.

**Cause.** A client's share was a part of the recent admissions, and a queue that does not drain admits nobody.

**Fix.** A full queue keeps a reserve, as large as the queue that is always allowed, for clients that ask less than half of an equal share. It is renewed only
once the queue drains. All 20 writes were then taken, and the flood got 8 more places than its 1,024.

**Test.** `Backlog.AStallKeepsAReserveForAClientThatAsksLittle`.

**Cost.** In a stall up to 1,024 more writes, and 128 more long requests in each pool, can wait.

## What remains

Three things that were each seen once, on a set of several machines, were not run again and have no known cause: stalls every other second for 16 s after a leader's
kill, a change of leader at the end of a flood, and reads that timed out on a slow member that served without an index.
