# KB630: a leader whose only majority needed a member that fetched the log stayed

**Found by** an independent, model-run check of the fix for KB612.

**How it showed.** Of five members one was dead, one had 160 MiB of log to fetch over 40 Mbit/s, and the leader was cut off from a third.
No write was taken for 31.6 s, though the fifth reached a working majority.

**Cause.** The rule for a slow majority knew only of copies. A member that fetches old entries syncs quickly, and yet acknowledges no new one.

**Fix.** Once nothing has committed for 0.5 s, a recovering member that lacks committed entries counts as the slowest of all. The wait matters, since
gossip is always behind a leader that commits. A bound in bytes would have left the stop in place for smaller backlogs.
The successor must gain members that are further along. The longest pause was then 3.9 s, and 3.7 s with a backlog of 60 MiB.

**Test.** `SlowMajority.ALeaderWhoseMajorityWaitsForOneToFetchTheLogHandsOver`.

**Cost.** One change of leader. It acts only if no voter in the leader's reach runs 0.5.0 or earlier.
