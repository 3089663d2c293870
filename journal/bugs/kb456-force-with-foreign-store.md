# KB456, KB503: a force preferred another set's store

**Found by** two independent, model-run checks, of the operator's tools and of the fixes to wrong disks.

**How it showed.** One survivor had a busier set's store attached (KB456), or its own from before a restore (KB503). `member force` said to
force that one alone and empty the other. That lost every write since.

**Cause.** The refusal compared positions, whichever set they were of.

**Fix.** Members gossip the set that their data is of. If the store that seems to hold the most is of another set than some survivor's data,
the force is refused, and says so. It does not say which is right, since either disk may be the wrong one. This also covers survivors that
have all lost their logs, where the foreign store used to win with no refusal.

**Test.** `test_a_force_does_not_prefer_another_sets_store`.

**Cost.** Eight trailing bytes in gossip.

**Not covered.** A store that no release since 0.5.0 has run does not name its set. So the older advice now begins "If that store is this
set's".
`tests/known/test_volumes.py` shows it.

**In 0.6.0.** A force is refused, with both choices, if a store names no set and another survivor has data.
See `test_a_force_does_not_prefer_a_store_that_names_no_set`.
