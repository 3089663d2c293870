# KB1802: a restore to the first moments of a slow spell had all of its writes

**Found by** a model-run tester of the fix for KB1703.

**How it showed.** The clocks of a set of three went back an hour, and were put right 8 s later. A restore to the first 0.1 to 1.7 s exited with 0, and had about 300 later writes.

**Cause.** Late stamps go on while the leader hears of a setback. `Crossings` skipped them, so the only place where the clock passed such a time was its leap at the end of the spell.

**Fix.** Beside a setback, a time that late stamps showed is in doubt. So is one that the clock first passed in a leap out of a setback, by the rule that already held for the times after the stamps that stood.

**Cost.** Those moments are refused even if the clocks were fast before, and the later place was the right one.

**Tests.** `ATimeThatLateStampsShowedBeforeASetbackIsRefused` and `ATimeBeforeLateStampsThatASlowClockLeaptOverIsRefused` failed before. `test_slow_clocks_are_found_in_a_log_that_was_fetched_later` restores to the last millisecond before the doubt.
