# KB1490 (rank 1, 0.6.0 too): PyMongo's twin writes are still both acknowledged while one runs, with one leader and no lost connection

This bug is open. What follows is the account of the model-run tester that found it, whose script is not in the project. The cause comes from reading.

`slow_twin.py` (2 of 2; `--control` passes). Breaks DR5 and applications.md, which now excuses only "a change of leader or a lost connection".
Two gathered equal `$inc` in a new session. The first is slow (w: 3, a follower paused for 3 s), the pool is full, and the second gets another connection 2.5 s later.
Cause: `WriteNumbers::Claim` sees a twin only within `kTogether` (2 s) of the claim, though the first connection is open and its write is still running.
Idea: count the 2 s from the first attempt's reply, so that a running first attempt on an open connection always doubts.
