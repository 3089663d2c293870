# KB1064: an older leader aborted a job that used a new operator

During a rolling upgrade, a `runAsJob` statement with `$jsonSchema` or `$median` could begin on an upgraded leader. After a failover, a leader of release 0.5.2 could not parse it, and aborted it half done. Only collations were gated on set version 7.

Refusing every job in a mixed set would have stopped programs that worked before the upgrade. So the leader looks for the names of the nine operators that 0.5.2 lacks, in the filter, the update and the array filters. A literal field of such a name is refused too.
The list comes from comparing the operator names in the two releases' sources. A later release that adds an operator must gate it likewise.

A later, independent, model-run check found a second kind. Since 0.6.0 a `$or` at the top of `$expr` is split, so a failing branch is ignored if another decides, and 0.5.2 aborted such a job after 1,024 documents.
That is refused too. `test_a_job_with_a_new_feature_waits_for_the_last_upgrade` covers both kinds.

A field of a `let` variable now counts as a constant. By reading that needs no gate, since constants are only folded and used for plans, and no operator demands one.
