# KB621: a force dropped the writes of a survivor that the other did not list

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** As KB452, but the survivor without a log had joined while the deposed leader was down. The force passed, and 30 acknowledged writes were
left only in `damaged/left-out.no-log`.

**Cause.** The two exchange no gossip, so neither judged the force.

**Fix.** A survivor without a log gives no vote to a candidate whose log ends in an earlier term than its store. The request for the vote tells that term.

**Test.** `ForceVeto.AStoreThatHearsNobodyNeedsItsTermToTrustACandidate`.

**Cost.** The command times out, and only the log of that survivor says why.
