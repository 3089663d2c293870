# KB1553: a `$merge` job took the disk down to the line for inserts

A model-run tester of the fix for KB1211, which caused it, found it. Beside a job of 290 MB on a disk of 1,000 MB, 53 of 501 other inserts were refused.

**Causes.** The job logged at full speed, and saved its results down to the line for inserts. And the chunks that it has merged and deleted stay in their tables, since the store sees little dead data there.

**Fixed.** In each second the job logs at most a sixteenth of the room. It saves only 96 MiB above the line, as a large sort does, and fails after 5 s without room. The store now counts the
tombstones of the session records as dead data too, and so frees chunks on a disk that is merely tight.

**Tests.** `test_a_merge_that_is_too_large_fails_before_other_inserts_do` and `FreeDeletedTest.ATightDiskFreesLargeSessionRecordsThatHadSettled`.

**What failed.** A margin while it merges: the job stood still for good at 81%, with 497 MB of tables for 290 MB of data. With the rate limit alone it crawled at the same point, so it now always merges
2 MiB a second.

**What that left.** With 290 MB in results of 100 KB, no insert was refused in one run. With the tester's results of 1 KB, 79 of 965 and 30 of 963 were. A table of level 0 holds both the job's progress and
its last chunks, so its compaction takes in every chunk, and waits for room for all that are live. If there is none, the chunks go only once the disk is nearly full.

## The rest

A listing of the tables beside each refusal showed three more causes. The output of a running compaction counted twice, as in [KB1583](kb1583-old-versions-stop-writes-beside-a-migration.md). The sweeper
could not use the room that is kept for compactions. And the job crept down to the line while its dead chunks were still being compacted.

| With, each added to the one before | Runs of the tester's script with refused inserts |
|---|--:|
| Sweeping in pieces on a tight disk, which was dropped again | 3 of 3 |
| A running compaction counted once | 7 of 16 |
| Sweeps that may use the kept room | 1 of 8 |
| A compaction that may stand still for a minute, and not 3 s | 1 of 8 |
| A job that waits up to 30 s for 48 MiB of room before it merges on | 1 of 8 |
| A compaction that counts until its inputs are deleted | 0 of 12 |

All ran on a loaded machine, so the rows in the middle prove little by themselves.

**Tests.** `CompactionOutputsTest` and `FreeDeletedTest.WhatACompactionHasWrittenIsNotKeptFreeForItAgain`. The job's wait and the sweeper's room have no test of their own, since their effect shows only as a rate.

**Cost.** On a tight disk with nothing to free, a `$merge` job pauses for 30 s.
