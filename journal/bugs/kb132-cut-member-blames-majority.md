# KB132: with one member cut off, `status` blamed the healthy majority and advised emptying it

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The set served, but the title read "waiting for" its leader and follower, and the note said that empty directories would do.

**Cause.** `status` took `waitingFor` from any member. The note assumed that silent members are down.

**Fix.** The title names members only if the set has no leader, and with one `status` says only that the member is cut off. Its own note names the network first, and allows empty directories only for a
minority.

**Test.** `Health.ACutOffMemberDoesNotAdviseEmptyingTheOthers` covers the note. What `status` prints was checked only with that check's script, which
needs a firewall.

**Cost.** None.
