# KB532: putting the right log back stopped a healthy set

**Found by** an independent, model-run check of the fixes to members and wrong disks.

**How it showed.** The logs of two sets were swapped, and swapped back before the copies ended. One set had been forced once. The other
then stopped.

**Cause.** The kept log took over the term of the fresh log beside it, which was the other set's and of a later epoch.

**Fix.** A later epoch is not taken over from a fresh log that began on a store with data. A member that did run on that log comes back
unverified, as with any old disk.

**Test.** `test_a_log_comes_back_from_a_forced_set_without_its_term`.

**Cost.** None. KB551 remains, if the other set's member had an empty store.
