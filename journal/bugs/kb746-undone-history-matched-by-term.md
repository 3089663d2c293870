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

**After 0.6.0.** If every member went back to an old disk with no force, and a disk of the undone history returned while no member was verified, the later
term won. Now an unverified voter names a committed entry too, if that has a history id. The set waits, and the returning member's note names the others.

By reading, naming the store's position would not have been enough: after a kill, that is the last flush, which can precede the fork. So the log's state record
now keeps one committed entry of the last term. A term's first write follows its first commit, so the record reaches each disk no later than that write, and it
costs no sync of its own.

The tests are `TwoHistoriesWaitForAnOperatorAfterEveryMemberReboots`, `ATrimmedLogOfAnUndoneHistoryLeavesTheLeadToAVerifiedMajority` and
`test_a_disk_of_an_undone_history_brings_nothing_back`, which now requires the wait and then the kept write.

**A trimmed log.** At first nothing was compared if the returning log began after the voters' commits, and that was taken to look exactly like one current
disk beside two old ones. That was wrong: the store keeps where each history id began, through trims and copies, for the sake of resume tokens. The candidate
now asks its store, and the special rule for logs that could not be compared is gone. Keeping those ids in the log's base lost, by reading: it changes a format,
and would not have helped logs that 0.6.0 has trimmed.

The tests are `ATrimmedLogOfAnUndoneHistoryWaitsToo`, `ATrimmedLogWinsBesideOldDisksOfItsOwnHistory` and `test_a_trimmed_log_of_an_undone_history_brings_nothing_back`.
