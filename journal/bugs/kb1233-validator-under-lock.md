# KB1233: a validator was compiled under the lock of all writes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The first insert under 1,500 caseless patterns stopped every database's writes for 16 to 25 s.

**Cause.** The sequencer made a collection's rules under its lock, and that parsed the validator. `create` also parsed it on a network thread.

**Fix.** The first write that a validator judges parses it, in a pool if that is long. Other writes to that collection wait without a thread. A wide
caseless range is charged before it is compiled, equal patterns of a validator are compiled once, and `create` and `collMod` check under their
request's limits.

**Test.** `test_compiling_a_validator_holds_up_no_other_collection`.

**Left.** PCRE2 cannot be interrupted within one pattern, so a single pattern with hundreds of wide caseless ranges still passes its time limit by
seconds, in a pool.
