# KB611: the lead went back and forth between members that could do no better

**Found by** an independent, model-run check of the fix for KB374.

**How it showed.** Three of five members had slow disks. Each of the other two was cut off from one of them. The leader changed 8 times in 45 s,
and writes paused for up to a second each time.

**Cause.** A member that was out of touch was taken to be fast, although the successor had just seen it be slow.

**Fix.** Members pass on the last sync time of each one that they hear. The same run then had no change of leader in 45 s.
A member that is cut off syncs nothing, so nobody would learn that its disk has recovered. The leader therefore still tries after a minute, and then doubles that wait, up to 16 minutes.

**Test.** `SlowMajority.DisksThatWereSlowAreTriedOnlyNowAndThen`.

**Cost.** If the far members' last syncs were slow by chance, a useful handover comes after a minute instead of 4 s.
