# KB393: one frozen follower made a rollout pass over its canary

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With TLS, and a follower of the first set frozen, `fleet index create` changed the other sets before that one, which then failed.

**Cause.** A set was queued only after its first client had hung up, which waits for dials under way. That took 5 s, and a set keeps its place for 2 s.

**Fix.** The set is queued before the client hangs up.

**Test.** `test_a_canary_with_a_silent_member_still_goes_first`.

**Cost.** None.
