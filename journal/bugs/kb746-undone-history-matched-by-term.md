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

**Later.** Three narrow forms were left, and each now has a test in `history_test.cc`. A force draws a random id, so two in one second differ. A forced set's entries
from before set version 7 are compared by their configuration. A verified voter names its last committed entry, and a candidate that lacks it does not count the vote.

**Not covered.** If every member goes back to an old disk with no force, and a disk of the undone history returns while no member is verified, the two histories
have equal claims, and the later term wins. The others save their data before they copy it. `tests/known` shows this. A log that was trimmed past the voters' last commit cannot be checked either.
