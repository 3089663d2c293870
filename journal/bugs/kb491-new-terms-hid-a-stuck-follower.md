# KB491: new terms hid a stuck follower

**Found by** a model-run reading of the health rules, and then shown on real processes.

**How it showed.** A follower's syncs hung while the leader stepped down every 2 s. It was still advertised to drivers after 24 s. Under one
leader it was unhealthy after 3.1 s.

**Cause.** A member times itself against a position of the leader's log. Each term dropped that position, since a new leader may replace the entry,
and so the time began again.

**Fix.** It keeps a position that it holds, knows to be committed, and has heard that a majority applied. It is then unhealthy after 3.2 s. A member
that merely lacks entries when its leader dies still stays healthy through the election.

**Test.** `Health.NewTermsDoNotHideAStuckFollower`.

**Cost.** None.
