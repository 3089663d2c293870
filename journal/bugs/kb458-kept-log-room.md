# KB458, KB505: a kept log could deny a copy its room

**Found by** an independent, model-run check of the operator's tools, by reading. A check of the fixes to wrong disks then wrote
a script for a running set (KB505).

**How it showed.** On a small log volume that holds `log/kept/`, the check before a copy is installed found no room for the copy's log.

**Cause.** The fix of KB450. The switch removes the kept log first, but the check did not count it.

**Fix.** It counts the kept files that have no other link.

**Test.** `LogRoom.AKeptLogCountsAsRoom`.

**Cost.** None.
