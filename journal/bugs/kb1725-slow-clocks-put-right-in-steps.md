# KB1725: slow clocks that were put right in steps left their outage without a doubt

**Found by** a model-run tester of the fix for KB1703, of which it is a rest.

**How it showed.** Members returned 12 s slow, and were put right in three steps or slewed. A restore into the outage had 55 later writes, and exited with 0.

**Cause.** The archiver took a fall that was made up without one large step for a late read, and withdrew its doubt.

**Fix.** It is a late read only if it is made up within 5 s and with no step over 2 s. Otherwise the times from the outage until then are in doubt.

**Limit.** A member of 0.6.0 tells no time, so its lag looks just like a slew. For it, a slew within an hour still withdraws the doubt. That is by reading, and has no expected failure of its own.

**Test.** `ClockWitnessTest.ClocksThatAreSlewedBackPutTheOutageInDoubt` and `AStaleTimeThatIsSoonRightLeavesNoDoubt`.
