# KB371: a stuck leader and a late member passed the lead back and forth

**Found by** an independent, model-run check of replication.

**How it showed.** One follower of five was still building a unique index. The leader's store then hung, or its large packets were lost, and it yielded to
that follower, which handed the lead straight back. The set took 0 to 14 writes in 60 s, though three members were well.

**Cause.** A leader that lacks an index chose the first address that had it. It knew nothing of who had yielded, or had stopped applying. Asked three times,
a member stands even if it avoids leading. With a new term every second, the stuck member never turned unhealthy.

**Fix.** A member's report says how often it has lately yielded. The successor is one that has not, and that has applied the term's first entry. Any other is
a last resort, after a wait that doubles with each yield. A leader that steps down forgets its reports.

**Test.** `AMemberThatMayGiveTheLeadBackIsALastResort` and the two after it, in `tests/unit/coordinator/coordinator_test.cc`. The finder's three cases each ran once
with the fix. They had over 14,000 writes in 60 s, and the longest gaps were 0.6 to 2.7 s.

**Cost.** If every member with the index has yielded in the last ten minutes, or is replaying, a leader without a unique index holds that collection's writes
for 4 s more. Each further yield doubles that, up to 256 s. Any such handover may wait 0.2 s to hear what its successor has applied.

**Left as it was.** A yielding leader may still choose the late member first, which cost 0.7 s. Members of earlier releases do not report their yields.
