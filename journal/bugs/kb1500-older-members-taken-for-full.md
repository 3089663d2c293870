# KB1500: a full leader took members of 0.6.0 for full too

**Found by** a model-run tester of this release's fixes.

**How it showed.** Both followers had room, but an insert of 5 MB got error 14031.

**Cause.** A member that reports no room in bytes was given the leader's own.

**Fix.** One that does not call itself short of space is given at least 32 MiB, which is the margin that this implies. No limit at all would let one statement overrun alike disks.

**Test.** `AdmissionTest.AFullLeaderDoesNotTakeOlderMembersWithRoomForFull`.

**Cost.** During an upgrade, a full leader still refuses a larger write.

**Expected failure.** `test_a_full_leader_takes_a_large_write_that_both_followers_have_room_for` in `tests/known/test_beside_0_6_0.py` shows what is left.

**Why no fix exists.** Release 0.6.0 tells others one thing about its disk: whether it is short. In its source, the free bytes reach no message, command or metric. So take two sets with the same full leader,
whose followers have 40 MiB and 40 GiB to spare. The leader hears the same from both, and must treat the same large write alike. If it admits it, the first set's followers run out of room as they
flush, and 0.6.0 then exits at every start, which loses the majority. Handing the lead to a follower admits it just the same. Logging the write in pieces and watching for a report cannot tell them apart either,
since a write of a few kilobytes can have hundreds of MiB of index entries. The refusal changes nothing and ends with the upgrade, so it stays.

**Closed in 0.7.0,** which refuses a member of 0.6.0. Its expected failure went with it.
