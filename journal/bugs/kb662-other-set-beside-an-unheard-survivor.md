# KB662: a force preferred another set's data if a survivor was unheard

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** One survivor had another set's directory, one had lost its log, and a new, empty member was named first. The force passed, and the set held
the other set's 200 documents and none of its own 30.

**Cause.** With one member unheard, the fix of KB620 skipped the comparison of sets, even between two that heard each other.

**Fix.** The rule in `kb660-force-with-an-unheard-survivor.md`. It also compares the set of a candidate that is not heard.

**Test.** `ForceVeto.AnUnheardSurvivorDoesNotExcuseAnotherSetsLog`.

**Cost.** None.
