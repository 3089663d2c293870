# KB69: a restarted follower took a deposed leader's word that it had caught up

**Found by** an independent, model-run check of the core.

**How it showed.** A follower restarted on the side of a paused, deposed leader. It answered direct reads without a write that had been
acknowledged before its start.

**Cause.** `HealthMonitor` took any heartbeat's commit position for the set's. Nothing showed that its sender still led.

**Fix.** After a start or a copy, a member asks for a read position, which a quorum confirms, and has caught up only once it has applied
that. A leader uses its term's first entry. Older leaders already answer that request.

**Test.** `Health.ADeposedLeaderCannotTellARestartedMemberThatItHasCaughtUp`. The simulator now requires of every boot, with or without a
crash mark, that its answers hold all that was committed before it started.

**Cost.** One more round trip at a start.
