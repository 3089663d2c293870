# KB1761: a restore into a freeze of all machines had the first writes after it

**Found by** a model-run tester of the operator's tools.

**How it showed.** Three members were frozen together for 700 s, with their steady clocks. A restore to the middle of that time had up to 30 writes that began after the thaw.

**Cause.** The leader follows the others' clocks by its steady clock. Until it heard them again, it took its own leap for one wrong clock, and stamped writes with the time from before the freeze.

**Fix.** After its own clock leaps, the leader marks such stamps as late. It stops once it has heard a majority half a second later, since the first messages may have waited in a queue.
A restore refuses a time that a late stamp may stand for.

**Cost.** If only the leader's clock is stepped ahead, a restore to the next second or less can be refused.

**Test.** `MajorityClock.AfterItsOwnClockLeapsStampsAreLateUntilLaterReadingsTell`.
