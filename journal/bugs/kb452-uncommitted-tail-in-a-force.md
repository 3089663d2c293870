# KB452: a force took a deposed leader's tail for a survivor's writes

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** One survivor had lost its log, and held 30 acknowledged writes in its store. The other was an earlier leader, whose log
ended in 90 entries that never committed. The force passed, and the first replaced its store with a copy. Nothing was saved.

**Cause.** KB41's refusal compared only positions, since a store did not know its term. And a member without a log never saved its data,
even if the force had left it out.

**Fix.** A member notes its store's set and term in `store/TERM`, after a flush and as it stops, and members gossip their last term. The
force is refused if the newest log ends in an earlier term. The note can trail, or be missing, so a member without a log also saves its
store before it copies a set that has been forced since, or another set.

Release 0.5.1 still let the force pass if either term was unknown: beside a survivor on 0.5.0, or without the note. The force is now refused then,
unless a survivor with a log has applied as much as the store holds. That test alone would refuse too much, since a restarted member knows no commit
beyond its store. For the same reason this refusal prefers neither side.

Only the member that was asked used to judge, and only by the survivors that it heard. Now each survivor does, and withholds its vote. That covers a request
to an earlier release, and one that is made before the holder starts. With 0.5.0 as either survivor, and either of them asked, all four forces failed
and the write was kept.

A crash between a term's first flush and its note left an earlier term there, as did a return to 0.5.0, and the force trusted it. The note is now renewed after each
flush, and says how far it holds. A store beyond that reports no term. Writing the note before a term's first entry is applied would have put two syncs into every failover.

**Tests.** `test_a_force_is_refused_though_the_stores_term_is_out_of_date`, `LoglessSurvivor.*`, `LossyForce.*`, `test_it_saves_its_store_if_the_force_left_it_out` and `test_it_stops_a_force_that_was_asked_before_it_ran`.

**Cost.** One small file, written once a flush and off the write path, and one more field in gossip, which 0.5.0 skips. An operator
must remove `damaged/left-out.no-log`. Where a term is unknown, a harmless force can be refused, and then takes a force and a `member add`.

A survivor that the others did not list still let the force pass if its note was missing or old. The rule in `kb660-force-with-an-unheard-survivor.md` ends that.
`ForceVeto.AStoreThatHearsNobodyNeedsItsTermToTrustACandidate` shows it.

**Not covered.** A survivor that runs a release before 0.5.0 does not say that it has lost its log. One that runs 0.5.0 or 0.5.1 judges only a force that it is asked for,
and only by those that it hears, so nothing protects it from survivors that do not list it.
With 0.5.1 as that survivor, 30 writes were left only in its saved store. Its vote does not tell how much it holds, and the tests have no earlier release to run.

**In 0.6.0.** A member refuses a peer before 0.5.2, and a candidate counts the vote of a survivor without a log only once its gossip has said
what it holds. See `UpgradeFloor.GossipTellsTheReleaseAndAnOlderOneHasNoVoteInAForce`.
