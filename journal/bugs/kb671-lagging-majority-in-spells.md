# KB671: a leader whose majority lagged in spells never handed over

**Found by** an independent, model-run check of the fix for KB631, which caused it.

**How it showed.** The leader was cut off from two of five members, and a third took 6 s to sync a table. Writes stopped for 5 to 9 s every 17 s,
though the two lacked only a second's worth of log.

**Cause.** A member 64 MiB behind counted like one that needs a copy. The rule starts at a lag of 128 MiB, so every member cut off by then was that far behind.

**Fix.** This rule waits longer only for members that need a copy.

**Test.** `LaggingMajority.MembersThatLackOnlyTheLogAreAGain`.

**Cost.** As in 0.5.1, writes wait after the handover while the members gained fetch the log.
