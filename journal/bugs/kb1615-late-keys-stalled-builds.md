# KB1615: builds that each fit alone waited for each other's disk space for good

**Found by** a model-run tester, with no fault and no writes. It is what the fix of KB390 left.

**How it showed.** Only the newer 42% of three collections had the indexed field. With 450 MiB free, their three builds stopped at 54 to 69% with "waiting for disk space". One after another, they ended.

**Cause.** A build's need was the median of its sampled places, so that an odd place cannot keep it from beginning. Here that was nearly nothing. Once begun, its need was projected from its runs, which
had none of the late keys either.

**Fix.** Against other jobs, a build claims the mean of the places if that is larger, until its scan has ended. Alone, it still begins by the median. The tester's script then passed, in one run.

**Test.** `BuildsWhoseKeysAreInFewerThanHalfOfTheDocumentsDoNotShareTooLittleRoom`.

**Cost.** On a tight disk, a build with a few very large keys may wait for another that it would have fitted beside.

**What remained.** The sample has 17 places. If most of the keys lay between two of them, builds could still stall each other until one was aborted.

With two builds of 160 MiB whose keys lay after the last place, and about 165 MiB of room, one yielded to the other, but kept its runs, and both stopped. After one was aborted, the other reached its merge.

**The second fix** is [grants](../design/disk-ledger.md#grants). A build that has outgrown its estimate takes only room that no other job needs, and if all are stuck even so, the cheapest starts again.
`test_one_of_two_builds_ends_if_each_fits_alone` failed before it.
