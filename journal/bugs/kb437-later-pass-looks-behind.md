# KB437: a wiped member copied the least advanced migration

**Found by** an independent, model-run check of builds and migrations.

**How it showed.** Three members had the whole new copy, and were adding an index that was built meanwhile. A wiped member copied a fourth, which was at 37%.

**Cause.** Each pass counts from 0, and the choice of a source took that count for the whole migration's.

**Fix.** In that choice, a later pass stands for the last tenth. Turns on short disks are still ordered by the count of the pass; no harm from that has been shown.
The member that copied also shows that count as its `percent`.

**Test.** `ItsSecondPassHasLessLeftThanItsFirstMerge` failed without the fix.

**Cost.** None.
