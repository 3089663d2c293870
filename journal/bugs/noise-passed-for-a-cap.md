# KB1930: a noisy host passed for a capped disk

**Symptom.** On a virtual machine whose host was busy, a build took 234 s where the other members took 27. The member had limits of 20 to 50 MB/s on a disk with no cap.

**Cause.** The capacity was measured again while its limit held work back. Work at a limit moves the same rate through any stall, so noise confirmed the limit and then lowered it.
The limit for slow syncs had the same fault: nothing checked that it made syncs quicker, so it sank to its floor of 32 MiB/s.

**Fix.** An inferred limit is [on probation](../design/one-scheduler.md). It is measured only while lifted, and stands only if it ends the harm and lifting it brings the harm back.

**Tests.** `DiskPolicy.ANoisyHostDoesNotPassForACap` and `SyncBudget.SyncsThatAreSlowForAnotherReasonCostAJobLittle`.
