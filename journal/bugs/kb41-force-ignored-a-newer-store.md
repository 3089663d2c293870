# KB41: a force dropped writes that a survivor held in its store

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Of two survivors, one lagged. The other had every write in its store, but its damaged log had started afresh. The lagging one
led the forced set, and the other replaced its store with a copy. 900 of 1,000 documents were gone.

**Cause.** A fresh log has term 0, and a vote compares terms first.

**Fix.** Such a member refuses a forced vote to a log that ends before its store. Members also gossip whether their log is fresh, so that the command fails
at once and says which member to force alone. Letting the fresh log win was rejected: it has lost the set's id, so the others would take it for another set.

**Test.** `test_a_force_keeps_what_a_survivor_holds_only_in_its_store`.

**Cost.** That recovery takes more steps. Gossip has one more field, which older members skip.
