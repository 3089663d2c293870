# KB565: a copying member counted its own outage as time spent copying

**Found by** an independent, model-run check of the core.

**How it showed.** A member and its donor died 2 s into a copy. The member returned after 60 s, and waited 63 s for the donor beside three healthy ones.

**Cause.** Its patience is the sum of the gaps between its files' times, and that included the gap up to now.

**Fix.** The gap that ends when the copy is resumed does not count, and a partial file does. The same run now waits 10 s.

**Test.** `test_a_copy_does_not_wait_for_a_dead_donor_as_long_as_its_own_outage`.

**Cost.** None. An earlier outage, after which the copy went on, still counts for up to ten minutes.
