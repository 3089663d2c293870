# KB1553: a `$merge` job took the disk down to the line for inserts

This bug is partly open. A model-run tester of the fix for KB1211, which caused it, found it. Beside a job of 290 MB on a disk of 1,000 MB, 53 of 501 other inserts were refused.

**Causes.** The job logged at full speed, and saved its results down to the line for inserts. And the chunks that it has merged and deleted stay in their tables, since the store sees little dead data there.

**Fixed.** In each second the job logs at most a sixteenth of the room. It saves only 96 MiB above the line, as a large sort does, and fails after 5 s without room.
`test_a_merge_that_is_too_large_fails_before_other_inserts_do` shows that.

**What failed.** A margin while it merges: the job stood still for good at 81%, with 497 MB of tables for 290 MB of data, since the chunks are freed only once the disk is nearly full. With the rate limit alone it
crawled at the same point, so it now always merges 2 MiB a second. Counting a family's tombstones as dead data beside its young tables did not help: 79 of 965 inserts were still refused.

**What remains.** If the saved and the merged results do not fit together, inserts are refused for some seconds until the chunks are freed. `tests/known/test_saved_results.py` shows that.
