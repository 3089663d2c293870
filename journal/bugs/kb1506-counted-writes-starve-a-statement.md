# KB1506: counted small writes starved a large statement

**Found by** a model-run tester of this release's fixes.

**How it showed.** Beside three clients with 1,000 index entries in each update, an `updateMany` of 120 MB timed out on a nearly empty disk of 1 GiB.

**Cause.** The first fix of KB1461 counted each for 8 s, and later writes took the room that the statement waited for.

**Fix.** A write counts only until it is reported, and smaller writes leave its room to the largest that waits. Writes of up to 64 KiB pass it.

**Test.** `AdmissionTest.SmallerWritesLeaveItsRoomToOneThatWaits`.
