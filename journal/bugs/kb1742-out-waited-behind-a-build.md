# KB1742: a `$out` waited without end for room that another build had claimed

**Found by** a model-run tester of the fix of KB1662.

**How it showed.** Beside a slow build on a tight disk, a `$out` waited until its time limit, on one of the eight threads for such pipelines.

**Cause.** Its check knew only the note "waiting for disk space", and not that of a job which waits for the room of others.

**Fix.** Both count as a lack of room, on the leader and in the followers' reports.

**Test.** `test_an_out_fails_if_another_build_has_claimed_the_room`. The tester's script now gets error 14031 after 10 s.

**Cost.** A `$out` also fails if the other build would have ended a little later.
