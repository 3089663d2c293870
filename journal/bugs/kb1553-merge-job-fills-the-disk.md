# KB1553: a `$merge` job took the disk down to the line for inserts

This bug is partly open. A model-run tester of the fix for KB1211, which caused it, found it. Beside a job of 290 MB on a disk of 1,000 MB, 53 of 501 other inserts were refused.

**Causes.** The job logged at full speed, and saved its results down to the line for inserts. And the chunks that it has merged and deleted stay in their tables, since the store sees little dead data there.

**Fixed.** In each second the job logs at most a sixteenth of the room. It saves only 96 MiB above the line, as a large sort does, and fails after 5 s without room. The store now counts the
tombstones of the session records as dead data too, and so frees chunks on a disk that is merely tight.

**Tests.** `test_a_merge_that_is_too_large_fails_before_other_inserts_do` and `FreeDeletedTest.ATightDiskFreesLargeSessionRecordsThatHadSettled`.

**What failed.** A margin while it merges: the job stood still for good at 81%, with 497 MB of tables for 290 MB of data. With the rate limit alone it crawled at the same point, so it now always merges
2 MiB a second.

**What remains.** With 290 MB in results of 100 KB, no insert was refused in one run. With the tester's results of 1 KB, 79 of 965 and 30 of 963 were. A table of level 0 holds both the job's progress and
its last chunks, so its compaction takes in every chunk, and waits for room for all that are live. If there is none, the chunks go only once the disk is nearly full. A family of their own, freed by whole
tables, would close that. Whether it happens depends on when tables are flushed, so no steady test shows it.
