# KB1523: a command waited for a follower that the leader could not send to

A model-run test of the operator's tools found it. **Cause.** A member counted as cut off only if the leader did not hear it.

**Fix.** It also counts if it does not hear the leader.

**Test.** The one-way case of `test_a_backfill_is_done_though_a_follower_is_cut_off`.
