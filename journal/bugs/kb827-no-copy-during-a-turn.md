# KB827: a leader's death during a turn stops writes if the third member needs a copy (open)

**Found by** an independent, model-run check of migrations in place. [Its first fix](kb825-a-turn-that-the-set-could-not-spare.md) makes the member that is aside finish at full speed.

**How it shows.** One of three members is in its turn, and another is away until the log has been trimmed past it. The leader dies, and the absent member returns. Writes wait for the end of the turn, and then
for the copy. Without a turn they would wait for the copy alone.

**Cause.** A commit needs the returning member. It needs a copy, and the only live store has the collection in runs, which no copy carries.

**Tried, and undone.** A member that can still get the log needs no copy, and the third member was up to date when the turn began. So the log was allowed to take all of the free disk for an absent member, in place
of a fifth. Three members with disks of 200 MiB took updates of 256 KiB during a paused turn, while the third was down. Then the leader was killed and the third started. Each cell is one run.

| Written while the third was down | As released | With the log kept |
|---|---|---|
| 60 MiB | Writes resume after 1.5 s | After 0.5 s |
| Up to 300 MiB | All of it is taken, with retries. No write for 20 s after the kill | **Writes are refused from 141 MiB on**, for all 40 s of trying. They resume 3.5 s after the kill |

So it moves the outage from two faults to one, which is worse. A turn happens only where there is no room, and an absence has no bound, so no amount of kept log closes this.

**Not built.** The returning member could acknowledge entries before it has a store, and the member that is aside could lead for the other collections. That changes what a vote and a commit mean, and the
migrating collection would still wait. There is no proof that it cannot be done.

**Test.** `tests/known/test_failover_in_place.py`.
