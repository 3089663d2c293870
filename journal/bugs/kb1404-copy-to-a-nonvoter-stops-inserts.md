# KB1404: the copy to a member without a vote made the set refuse inserts

**Found by** an independent, model-run check.

**How it showed.** On small disks, a slow copy to a member with `--votes 0` was given up twice. Every insert then failed while its third try ran.

**Cause.** The donor asked for a standstill whoever the receiver was.

**Fix.** It asks only for a member that has a vote or is to get one.

**Test.** `NoWriteStopsForTheCopyToAMemberWithoutAVote` checks the rule alone. The whole case takes minutes, so only the original script runs it.

**Cost.** Such a copy may start again until the donor has more room. The receiver's note says why its last try failed.
