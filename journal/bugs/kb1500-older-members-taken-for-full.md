# KB1500: a full leader took members of 0.6.0 for full too

**Found by** a model-run tester of this release's fixes.

**How it showed.** Both followers had room, but an insert of 5 MB got error 14031.

**Cause.** A member that reports no room in bytes was given the leader's own.

**Fix.** One that does not call itself short of space is given at least 32 MiB, which is the margin that this implies. No limit at all would let one statement overrun alike disks.

**Test.** `AdmissionTest.AFullLeaderDoesNotTakeOlderMembersWithRoomForFull`.

**Cost.** During an upgrade, a full leader still refuses a larger write.

**Expected failure.** `test_a_full_leader_takes_a_large_write_that_both_followers_have_room_for` in `tests/known/test_beside_0_6_0.py` shows what is left.
