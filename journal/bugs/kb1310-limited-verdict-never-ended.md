# KB1310: a limited unique build never ended under steady inserts

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With rising keys inserted faster than `docsPerSecond`, a build of 3,000 documents was still in its verdict after 100 s.

**Cause.** The search charged every key to the limit, and read a new snapshot in each round.

**Fix.** Its checkpoint keeps the number of documents at its start. Once it has paid for their keys, it searches the rest as it would with no limit.
[The design note](../design/limits-and-traffic.md) has the other options.

**Tests.** `AVerdictsLimitCoversOnlyTheKeysOfItsStart` and `test_outpaced_jobs.py`.

**What remains is open.** Keys that were inserted during the verdict are searched without the limit, even once the inserts have stopped. An independent, model-run review found the argument for that
unsound: it covers only inserts that go on outrunning the limit. After they stop, both the limit and the end can be kept.

**Left to try.** Charge every key while the remaining work shrinks, and pass the limit only while it grows.
`test_a_verdict_keeps_to_its_limit_after_a_burst_of_inserts` in `tests/known/test_jobs.py` keeps the case.
