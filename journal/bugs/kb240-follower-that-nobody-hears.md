# KB240: `status` passed for a follower that no member heard

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Under a one-way partition a follower heard the leader and applied its entries, but none of its acknowledgements arrived.
`status` and `/readyz` passed. Stopping the other follower, as the manual's upgrade then allows, stopped all writes.

**Cause.** A follower judged its health only by what it heard.

**Fix.** Each member's gossip lists the members that it does not hear. A follower that its leader has listed for a second is unhealthy.
Reading the leader's view in `status` alone would have left `/readyz` wrong. A leader of an earlier release lists nobody.

**Test.** `test_a_follower_that_the_leader_does_not_hear_fails_status`.

**Cost.** One more byte in the gossip of a healthy set.
