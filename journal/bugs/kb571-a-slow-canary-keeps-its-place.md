# KB571: in a large TLS fleet, a rollout passed over its canary

**Found by** an independent, model-run check of the clients.

**How it showed.** With 100 healthy sets and the system's authorities, `fleet index create` changed other sets before the first, which then failed.

**Cause.** A set kept its place for only 2 s. Each set's client parsed all authorities for itself, and together they took 4 s. Anything else that
delayed the canary did the same. KB393 was one such delay, and its fix left the 2 s in place.

**Fix.** A set keeps its place until it is reported unreachable. Clients that start together share the parsed authorities, and the rollout that showed the bug takes 0.3 s.

**Test.** `test_a_canary_that_answers_late_still_goes_first`. `Rollout.AnUnreachableSetHoldsNoPlaceAndProvesNothing` expected a set to lose its place
while it was still connecting, and now expects that only after the report.

**Cost.** A set that is unreachable holds up those behind it until its timeouts end: 30 s by default if it has no leader. All sets are tried at once, so these waits do not add up.
