# KB746: a member of an undone history matched by term

**Found by** an independent, model-run check of the history id. It is also in 0.5.2.

**How it showed.** Of five members, two were forced, took 20 writes and failed. Two others were forced and took 100. One of the first two was added again.
Once it led, it had 80 of the 100 writes, and the 20 that were undone.

**Cause.** Both forces began the same epoch, so the two histories had the same terms, and consensus matched logs by term and position alone.

**Fix.** From set version 7, an append and a heartbeat carry the history id of the entry that they name. A follower that finds another id there, or another entry
in the place of a committed one, has diverged. It gives up its crash mark, takes no entries, saves its data as `damaged/left-out.other-history` and copies a store.
It copies even if the entries could be replaced, since the log's bookkeeping assumes that a replacement has another term.
It has also diverged if the leader lacks the entry that began its epoch. And a vote request names the force behind its log, by that force's time base, so a log
of one force gets no vote from a log of another. Unit tests showed both gaps in the first fix.

**Tests.** `test_undone_history.py` and `HistoryId.AMemberOfAnUndoneHistoryWithTheSameTermsMatchesNothingAndCopies`.

**Cost.** Eight bytes in each append and heartbeat.

**Not covered.** If every member goes back to an old disk with no force, which is outside the guarantees, a disk of the undone
history with a later term can win. The others then save their data before they copy it. Entries from before set version 7 have no id, and an election
cannot tell apart two forces that were made in the same second.
