# KB731: a member that was still replaying its log won an election

**Found by** an independent, model-run measurement.

**How it showed.** A killed leader was restarted at once and elected again. It could not serve until it had applied its log, so writes paused for
1.3 s instead of 0.4.

**Cause.** A starting member stands within 0.4 s, which is about when the others do after they lose its connection.

**Fix.** While 20,000 or more of the entries that it started with are unapplied, it defers, as a member that has yielded the lead does. It cannot
simply refuse: without a leader it applies nothing, and its log may be the only one that can win.

**Test.** `AMemberWithALongLogToReplayLetsOthersStandFirst` and `MembersThatAllHaveALongLogToReplayElectOne`.

**Cost.** If all members crash under load together, the first election comes about 1.5 s later.
