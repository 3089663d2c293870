# KB1287: two overlapping runs of a `$merge` left a part of each

**Found by** an independent, model-run check of 0.6.0. The totals of two firms made 220, although the invoices made 210 at both snapshots.

**Cause.** A run leaves out each match that already equals its result. So the two wrote different documents, and did not conflict.

**Fix.** Runs into one collection [take turns](../design/merge-jobs.md), jobs too, and each takes its snapshot at its turn.

**Test.** `test_one_of_two_overlapping_merges_wins_whole` and `test_a_later_run_waits_for_the_job_of_an_earlier_leader`.

**Cost.** A short run waits for a long one into the same collection. The original script checks that its first run has not ended when the second begins, and that still holds.
