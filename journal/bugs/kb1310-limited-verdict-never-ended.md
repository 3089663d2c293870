# KB1310: a limited unique build never ended under steady inserts

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With rising keys inserted faster than `docsPerSecond`, a build of 3,000 documents was still in its verdict after 100 s.

**Cause.** The search charged every key to the limit, and read a new snapshot in each round.

**Fix.** Its checkpoint keeps the number of documents at its start. Once it has paid for their keys, it searches the rest as it would with no limit.
[The design note](../design/limits-and-traffic.md) has the other options.

**Tests.** `AVerdictsLimitCoversOnlyTheKeysOfItsStart` and `test_outpaced_jobs.py`.

**That passed the limit without need.** Keys that were inserted during the verdict were searched without the limit, even once the inserts had stopped. The drain, the comparison and the replay of a turn
scaled their charge down in the same way. An independent, model-run review found the argument for that unsound: it covers only inserts that go on outrunning the limit.

**Second fix.** Each of those phases charges every item. The store counts the writes that give a job more to do, and the throttle compares them with the limit every few seconds. From the third interval in which they
exceed nine tenths of it, the job may work off four times that interval's writes at a lower charge, but never lower than before. So a single burst is worked through under the limit, and both steady and
repeated excess still end. While writes outrun the limit for good, no phase that must see them all can both keep to it and end.

**Tests.** Three tests of a burst in `test_outpaced_jobs.py`, for the verdict, the drain and the replay, and `ThrottleTest`. The unit test of the first fix required the limit to be passed with no writes
going on. It now gives the throttle outrunning writes first, as `AnOutrunVerdictsLimitCoversOnlyTheKeysOfItsStart`.

**Cost.** A limited job beside many writes takes longer. The unique build of `test_outpaced_jobs.py` took 22 s in one run, with its checks.

**The first expected failure was wrong.** Its new keys sorted before the search's position, and came after the round's snapshot, so the search rightly never met them. It failed with the fix too.
`test_a_running_verdict_keeps_to_its_limit_after_a_burst_of_inserts` has its limits, with keys that lie ahead and a wait for the next round.

**What stays open.** `tests/known/test_outrun_limit.py` shows it: a build that was limited to 20 documents a second ended after 33 s, with 32,000 documents. At its limit it would never have ended.
