# KB1670: a large batch could wait behind the long read that took the last thread

**Found by** CI, under ASan, on `df2a2858`. The fix of KB1232 caused it.

**How it showed.** `test_cheap_batches_and_listings_pass_long_reads` hung for 900 s. The member's log showed a `getMore` that stopped at its 1,000th
document, within 2 ms of the long reads' arrival in their pool. A loop of that case hung once within 100 s, in the same way.

**Cause.** A batch that is merely large asked whether the pool of long reads was full, and then queued for a turn. A long read could take the last thread
between the two steps.

**Fix.** `Pool::TryPost` does both under the pool's lock. The batch gets a free thread, or ends.

**Test.** `Pool.TriesToPostOnlyWhatGetsAThread`, and the test that hung. Tests that aimed at the race from outside showed it in 1 of 19 runs, so none was kept.

**Cost.** None is known.
