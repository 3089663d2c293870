# KB700: a handover cut off the member that would have caught up first

**Found by** an independent, model-run check of the last fixes.

**How it showed.** Of five members, one died while another fetched the log. The leader handed over to a follower that did not reach the fetcher, and the set waited for a
member behind a slow link. Writes stopped for 71 s, against 14 s on 0.5.1.

**Cause.** The fixes of KB630 and KB673 prefer the member that is further along, which need not be the faster.

**Fix.** Such a successor must also reach the fetcher. Both then fetch, and the faster ends the wait.

**Test.** `SlowMajority.NoHandoverCutsOffTheMemberThatFetches`.

**Cost.** Without such a successor the leader stays and waits for the fetch, as on 0.5.1.
