# KB21: reads timed out on a slow member that served without an index

**Found by** the project's own [runs with slow members](../runs/fleet-runs.md#slow-members), whose load was then lowered until they passed.

**How it showed.** Three members with a core each had 3 million invoices of 200 bytes. A preloaded library gave one follower a cold disk of 5 MiB/s. `underway bench --job index
--rate 1800 --status-share 0.05 --sessions 256` spread its reads over all three. The cap was lifted after a minute. One run each, on a busy machine:

| | No answer in 30 s | Read p99 of the worst second, with the wait for a session | Reads that wait on the slow member |
|---|--:|--:|---|
| 0.4.1 | 2 | 17 s | About 128, which is all that the generator may have |
| Before the fix | 16 | 21 s | The same |
| After it | 0 | 4.4 s, and at most 8 ms from the 15th second on | 7 after 20 s, none after 30 |

**Cause.** Scans held the member's four threads for long reads, while two other members had the index. Its log and apply kept up, so it stayed advertised. A pool takes 128
requests however slowly it drains, so none was refused. Each session stayed there from its first long read on.

**Fix.** A follower that lacks a committed index says that it is recovering, once a read that any member may answer has waited 5 s for a thread, at two looks in a row. It then ends
such reads with an error that drivers retry elsewhere. It comes back when it has the index, when no other follower serves, or after a minute.

**Rejected.** A shorter queue: it would fail a batch of long reads that no other member could answer sooner. Never serving without the index: a build can wait for a migration, and
that for a serving member.

**What remains.** A reader with no other member, as on a direct connection or on the last follower, waits for as long as that disk needs. The first runs sent every read to a slow member.

**Test.** `tests/e2e/test_swamped_follower.py`. Without the fix its read reaches a limit of 60 s.

**Cost.** One reading of the clock for each request that enters a pool. A read that is turned away loses its work, and fails if its driver does not retry. A member that comes back
without the index holds up its readers for another 7 s or so.
