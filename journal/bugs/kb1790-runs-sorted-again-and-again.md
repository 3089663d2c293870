# KB1790: a string within the limit on marks held apply up for seconds

**Found by** the fixer of [KB1226](kb1226-runs-of-marks.md), when a stress test's inserts took 30 s each.

**How it showed.** Under an index with the locale `vi`, inserting 1,000, 2,000 and 4,000 random marks, Tibetan vowel signs among them, took 0.4, 4.2 and 23 s. Apply makes such a key too.

**Cause.** The price of a run was quadratic. But under `normalization`, ICU sorts a run anew each time that a mark's search for a contraction comes back from the run's end, which is cubic.

**Fix.** A run that is out of order is also priced at its searching marks times the square of its length. Such a string is refused sooner, and one that 0.6.0 stored gets KB1226's quick key.

**Measured.** Of eleven shapes of run, the slowest insert that is still accepted took 0.9 s.

**Test.** `test_a_shorter_run_that_is_sorted_again_and_again_is_refused`.

**Cost.** Such a run is limited to a few hundred marks under every collation, also one that does not normalize.
