# KB1234: defining a view stopped the network threads

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** A `$bucket` with costly boundaries ignored `maxTimeMS`, and 24 such commands stopped all writes.

**Cause.** The stages were opened under an operation with no limits, since a handler that later waits could not run in a pool.

**Fix.** `Call::CheckThen` runs a check under the request's limits, again in a pool if it proves long, and then returns to the network thread.

**Test.** `test_defining_a_view_keeps_to_its_time_limit`.
