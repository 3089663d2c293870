# A test's damage lay where its build did not read

**Found by** a full run of the checks. `test_a_member_that_starts_again_from_a_job_leaves_the_idle_class` waited in vain for a repair.

**Cause.** The test damaged one block of a table and built an index on a short field. Such a build reads the column file, and only a sample of whole documents.
In 13 of 160 runs on a loaded machine it did not meet the block. Each of those stores held the documents in two tables, and `validate` reported the damage.

**Fix.** The index also has a field that is too long for a column file, so the job reads the whole table. All of 160 runs then met the damage. No assertion changed.
