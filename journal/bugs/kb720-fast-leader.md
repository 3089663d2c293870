# KB720: a leader whose clock was fast expired fresh documents

**Found by** an independent, model-run check of the manual's caveats.

**How it showed.** One member of three was two days fast and came to lead. A TTL index of one day deleted all 100 documents within seconds.

**Cause.** Expiry read the leader's own clock.

**Fix.** It uses a time that a majority's clocks have reached; see [cluster time](../design/cluster-time.md). The opposite fault had the same result:
a slow leader gave `$currentDate` and `$$NOW` old dates, which a later leader would expire. Those now yield to a majority too. Retry records,
pins and cursors already aged by the steady clock.

**Test.** `test_a_leader_with_a_wrong_clock_expires_only_what_is_old`.

**Cost.** Of two members that disagree, with the third never heard, expiry goes by the slower.
