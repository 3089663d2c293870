# KB1233: a validator was compiled under the lock of all writes

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** The first insert under 1,500 caseless patterns stopped every database's writes for 16 to 25 s.

**Cause.** The sequencer made a collection's rules under its lock, and that parsed the validator. `create` also parsed it on a network thread.

**Fix.** The first write that a validator judges parses it, in a pool if that is long. Other writes to that collection wait without a thread. A wide
caseless range is charged before it is compiled, equal patterns of a validator are compiled once, and `create` and `collMod` check under their
request's limits.

**Test.** `test_compiling_a_validator_holds_up_no_other_collection`.

**One pattern** with hundreds of wide caseless ranges still passed its time limit by seconds, since PCRE2 cannot be interrupted. A request's pattern is now refused if such
ranges span over 50 million characters, which is 45 times all of Unicode. Counting ranges would have refused lists of emoji, whose ranges are narrow.
`test_one_pattern_of_many_wide_caseless_ranges_is_refused_at_once` shows both.

**What 0.6.0 had stored.** That limit also met a validator that was stored before it, which then refused every write. A stored validator is now exempt, and only `create` and `collMod`
are checked. Its compilation cannot be interrupted, as in 0.6.0, but holds up only its own collection's writes. `test_a_stored_validator_with_wide_ranges_judges_as_before` shows it.
