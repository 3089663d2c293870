# A rate limit pays for the work that a phase found

**Problem.** The verdict and the replay work toward an end that inserts move. Under a limit below the rate of inserts, neither ended (KB1310 and KB1311).

| Option | Outcome |
|---|---|
| Stop the verdict at the last key of its start | On paper. Keys such as `{firm, number}` rise within every firm |
| Weigh each key by the documents at the start over the documents now | On paper. A queue inserts and deletes at one rate, so its weight never falls |
| Do not limit the replay | On paper. `docsPerSecond` would no longer hold for each phase |
| Charge as many items as the phase found at its start, and no more | **Chosen.** The limited part takes at most the collection's documents over the limit, whatever is written |

That alone left a unique build of 300 documents at 29 s in the test, since the collection had grown many times over before its verdict began. So the
verdict, the comparison and the replay also scale their charge to the documents that were scanned, as the drain does.

The rest is paced by the scheduler, like any job without a limit. The verdict keeps its count in its checkpoint. The replay counts again after a restart, but
a larger backlog lowers the weight of each change, so it still gains.

**That was too generous.** What was written during the job passed the limit even after the writes had stopped. The scaled charge is now only a floor, and applies while writes outrun the limit.

| When to pass the limit | Outcome |
|---|---|
| When the collection's count grows faster | On paper. A queue, or updates that raise keys, add work at a steady count |
| In any round after one with more writes than the limit | On paper. One burst would be worked off at once |
| After several such rounds in a row | On paper. A large batch every minute would never be noticed, and the job would never end |
| From the third such round on, for four times that round's writes | **Chosen.** See `Throttle::Weight` |
