# KB1351: one large write over a bridge deposed the leader

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The leader of five reached three followers through the fourth, at 50 Mbit/s. A write of 12 MB moved the lead, and failed.

**Cause.** Bytes that reached the bridge counted as progress for the bridge alone, so the others looked starved.

**Fix.** They count for each member behind it too, until nothing has committed for a minute, since the second hop may be broken.

**Test.** `Health.EntriesThatReachABridgeAreProgressForAMinute`, and `test_a_large_write_over_a_narrow_bridge_keeps_the_leader`.

**Cost.** A second hop that loses only entries can keep its leader for up to a minute, while entries keep flowing to the bridge.
