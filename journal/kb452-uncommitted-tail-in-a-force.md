# KB452: a force took a deposed leader's tail for a survivor's writes

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** One survivor had lost its log, and held 30 acknowledged writes in its store. The other was an earlier leader, whose log
ended in 90 entries that never committed. The force passed, and the first replaced its store with a copy. Nothing was saved.

**Cause.** KB41's refusal compared only positions, since a store did not know its term. And a member without a log never saved its data,
even if the force had left it out.

**Fix.** A member notes its store's set and term in `store/TERM`, after a flush and as it stops, and members gossip their last term. The
force is refused if the newest log ends in an earlier term. The note can trail, or be missing, so a member without a log also saves its
store before it copies a set that has been forced since, or another set.

Comparing with the others' commit positions was rejected. A restarted member knows no commit beyond its store, so the advice to force
the other alone would drop acknowledged writes from its log.

**Tests.** `LoglessSurvivor.*` and `test_it_saves_its_store_if_the_force_left_it_out`.

**Cost.** One small file, written at most once a term and off the write path, and one more field in gossip, which 0.5.0 skips. An operator
must remove `damaged/left-out.no-log`. If a survivor runs 0.5.0, or the note is missing, such a force still passes.
