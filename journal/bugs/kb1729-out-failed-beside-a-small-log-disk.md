# KB1729: a `$out` whose build advanced failed if the log had a small disk of its own

**Found by** a model-run tester of [KB1686's fix](kb1686-out-waited-for-followers.md), which caused it.

**Cause.** The room that members report for writes is capped by the log's disk, which jobs do not use. The check never asked whether the build stood still.

**Fix.** The majority's room counts only while the leader's own build is done and waits for the others.

**Test.** `test_an_out_whose_build_advances_outlasts_a_small_disk_for_the_log`.

That left a `$out` failing if its followers built over 10 s longer than the leader. The second fix of KB1686 no longer looks at the room for writes.
