# KB673: a leader waited for the further of two members that were behind

**Found by** an independent, model-run check of the fix for KB630.

**How it showed.** As in KB630, but the member that was cut off had missed 80 MiB, and the other had 240 MiB to fetch. No write was taken in 35 s.

**Cause.** A member 64 MiB behind was no gain, since writes would stop while it caught up. But they had stopped already.

**Fix.** If the majority waits for a member to fetch the log, any member that is further along is a gain.

**Test.** `SlowMajority.OfTwoThatAreFarBehindTheSetWaitsForTheNearer`.

**Cost.** One change of leader. The rule compares positions, not links, so the nearer member may be the slower to fetch.
