# KB733: old drivers could not connect, `memory.high` was ignored, and refused connections were not logged

**Found by** independent, model-run trials of other programs, and by reading.

**Cause and fix.**

- Only `hello` could come as an `OP_QUERY`. The Java driver 3.6 also sends `buildinfo` so. That and the two login commands are now accepted.
- A member read `memory.max` but not `memory.high`, which is systemd's `MemoryHigh=`. It now sizes itself by the lower.
- At its limit a member closed connections in silence. It now warns at most every ten seconds, and names the setting to raise.

**Test.** `test_all_that_an_old_driver_sends_while_it_connects_may_be_a_legacy_query`, `MemoryIsTheLeastOfTheMachineAndItsGroups` and
`test_the_log_says_that_connections_are_refused`.
