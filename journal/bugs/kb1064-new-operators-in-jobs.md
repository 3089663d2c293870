# KB1064: an older leader aborted a job that used a new operator

During a rolling upgrade, a `runAsJob` statement with `$jsonSchema` or `$median` could begin on an upgraded leader. After a failover, a leader of release 0.5.2 could not parse it, and aborted it half done. Only collations were gated on set version 7.

Refusing every job in a mixed set would have stopped programs that worked before the upgrade. So the leader looks for the names of the nine operators that 0.5.2 lacks, in the filter, the update and the array filters. A literal field of such a name is refused too.
The list comes from comparing the operator names in the two releases' sources. A later release that adds an operator must gate it likewise.

One case is not gated, and was found only by reading: a field of a `let` variable now counts as a constant, so an operator that needs a constant may take one where 0.5.2 would not.
