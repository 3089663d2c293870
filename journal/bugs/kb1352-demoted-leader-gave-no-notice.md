# KB1352: taking the leader's vote failed writes that other handovers spare

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** `update_many` failed with a bare "not primary".

**Cause.** That handover had its own copy of the code, without the notice to drivers.

**Fix.** Every handover begins in `BeginHandover`.

**Tests.** `Membership.ALeaderThatLosesItsVoteGivesNotice`.
