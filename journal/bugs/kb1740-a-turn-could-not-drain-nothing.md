# KB1740: a turn stayed in `drain` for good, with nothing to drain

**Found by** a model-run tester, with no fault and no writes.

**How it showed.** A collection of 52 MiB grew to 1,079 MiB in its new format. The member had the room that its note had asked for, and finished the new copy. It then stayed aside, "waiting for disk space", with 139 MiB free.

**Cause.** The replay leaves room for sweeps, up to 256 MiB, by the size of the grown store. The plan allowed only for the store as it was. And the replay asked for that room even over an empty buffer.

**Fix.** Both checks before the release allow for the sweeps of the grown store. A replay with nothing to apply needs no room.

**Tests.** `InPlaceTest.ATurnLeavesRoomForTheSweepsOfTheGrownStore` and `InPlaceTest.AReplayOfNothingNeedsNoRoom`.

**Cost.** A collection that grows by hundreds of MiB needs up to about 190 MiB more for a turn.

**The tester's script** no longer leaves the member aside, but takes another way. The larger figure is also enough to begin beside the old copy. That copy ran out of room at 88%, and the member served and asked for 177 MiB more.
When it was given each figure that it named, the copy took that room as it went on, so it asked 18 more times, for 744 MiB in all, and then ended. That was before the fix of [KB1745](kb1745-a-copy-began-that-could-not-fit.md), which asks for more before such a copy begins.
