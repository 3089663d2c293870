# KB1661: a `$merge` job that ran its pipeline again kept its own old results

**Found by** a model-run tester of this release's fixes.

**How it showed.** A job with 330 MB of results on disks of 1,200 MB was paused late in its scan. Its second run failed with error 14031.

**Cause.** The second run took its snapshot before the entry that deletes the first run's chunks.

**Fix.** That deletion is an entry of its own, and the pipeline opens once it is applied.

**Test.** `test_a_merge_forgets_its_old_results_before_it_reads_again`.
