# KB1686: a `$out` still waited without end if only the followers lacked room

**Found by** a model-run tester of [KB1662's fix](kb1662-out-waited-for-room.md).

**Cause.** That fix read only the leader's note. The leader's build was done, and waited for a majority.

**Fix.** The `$out` also fails once a majority has been below the line for jobs for 10 s. Members report only their room for writes, so the leader adds the distance between its own two lines.

**Test.** `test_an_out_fails_if_its_indexes_find_no_room`, for followers.

**What remains, by reading.** Followers that are above that line, but lack the room for this very build, still make the `$out` wait until its time limit.
