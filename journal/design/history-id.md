# Telling histories apart

**Problem.** A log and a store may be separate volumes, and positions and terms repeat in other sets and after a restore or a force. Release 0.5.2
(`287907e`) guessed from small files that were written outside the store's atomic step. Each file could trail, be damaged or be left out on a full disk,
which gave KB451, KB452, KB500, KB535 and KB680. `Recover` mixed those decisions with renames and syncs, so the simulator could not run it.

**Decision.** From set version 7 a leader draws a random id for its term. Every empty entry and every configuration states it, so the id at a position
follows from the entries alone. The store saves the set, the term and the id in its `position` record, and a record for where each id began.
`PlanRecovery` is a pure function from facts to a plan. `log/ID`, `store/LOGS`, `store/TERM` and `log/ASTRAY` are no longer written. The first three
are read only for a store that an older release ran last.

| Option | Why it lost (all by reading; none was built) |
|---|---|
| A record of its own for the store's stamp | Release 0.5.2 would move a copied store on and leave the stamp stale. It rewrites `position`, which drops the stamp |
| A configuration entry at each term's start | An uncommitted configuration means "being forced" and holds membership changes |
| Ids before set version 7 | A member of 0.5.2 logs them and its store does not save them, so its own store would be a misfit after its upgrade |
| Always drop the term of a log that does not fit | A later force could reuse an epoch, and then delete a store that was set aside before it. The term stays if the store or `LOGGED` names the log's set |
| Rebuild a lost log's base from the stamp | A majority without logs would then elect a leader with no operator. A fresh log still begins at term 0 |

**A term counts only in its own set.** The log's state records from which set it learnt its epoch. That replaces `ASTRAY`.
Consensus keeps the same rule, since recovery cannot know which set the others belong to ([KB747](../bugs/kb747-stray-epoch.md)).

**Forces.** A store's term is now exact, so a harmless force is accepted. Comparing the ends of logs is not enough, since a later term can lack an entry that a
still later one committed. So the candidate also checks that its log has the very entry of each survivor without a log.

**Tests.** `RecoveryPlan.*` pairs every store of four histories with every log of them, under every state of the other facts. The simulator swaps volumes before
and after a force or a restore, and its oracle follows a digest of the applied entries, not the stamp. Its first 5,000 seeds found KB790, and a mistake in the
new rule for KB456, which refused a force that named an empty member.

**What stays.** `LOGGED` tells a lost log from a new member when the store is empty too. `BEHIND` outlives the crash mark. `ORIGIN` and `install/ID` name backups,
including those of releases without history ids. `RestoredStore`, `Namesakes` and `LostWrites` still filter messages outside the simulator.
At first consensus went on matching logs by term and position alone, which was [KB746](../bugs/kb746-undone-history-matched-by-term.md).
