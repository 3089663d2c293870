# KB1686: a `$out` still waited without end if only the followers lacked room

**Found by** a model-run tester of [KB1662's fix](kb1662-out-waited-for-room.md).

**Cause.** That fix read only the leader's note. The leader's build was done, and waited for a majority.

**Fix.** The `$out` also fails once a majority has been below the line for jobs for 10 s. Members report only their room for writes, so the leader adds the distance between its own two lines.

**Test.** `test_an_out_fails_if_its_indexes_find_no_room`, for followers.

**What that left.** Followers that were above that line, but lacked the room for this very build, still made the `$out` wait until its time limit. So did one such follower beside a dead one.

**Second fix.** The guess from the room for writes is gone. Each member's job report says whether the build waits for disk space. The `$out` fails once, for 10 s, one does and the others in reach, with those that have voted, are no majority.
Members of 0.6.0 do not report it, so a `$out` waits for them as it did in that release.

**Test.** `test_an_out_needs_a_majority_with_room_for_its_own_indexes`. Two of its cases ran into their time limit without the fix.

**Expected failure.** `test_an_out_fails_if_no_majority_has_room_for_its_indexes` in `tests/known/test_out_beside_full_old_members.py`. Its followers run 0.6.0.

**Closed in 0.7.0,** which refuses a member of 0.6.0. Its expected failure went with it.
