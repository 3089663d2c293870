# KB455, KB504: a crash in the first start made one backup pass for two

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** Three members were restored from one backup without an origin. One was killed early in its first start, and then stayed
apart from the others.

**Cause.** The fix of KB412. The backup's id was a sum of the files in `install/store`, taken at each start, and installing them changes
them.

**Fix.** Every restore writes the id down. If an earlier release restored the folder, the first start does, before it opens the files.

**Test.** `test_a_first_start_that_was_cut_short_leaves_it_the_same_backup`.

**Cost.** One small file for each restore.
