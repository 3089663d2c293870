# KB1822: a leader's clock at the edge of the tolerance makes hundreds of slices

**Found by** a model-run tester. **Open, with no attempt.**

**How it shows.** While the leader's clock is 500 to 503 ms off, under 1,000 writes a second, the archiver saves about 300 slices a second, and `doubts` has hundreds of short spells. The tester saw no wrong data.

**Cause,** by reading. `Bounded` in `majority_clock.cc` has no hysteresis, so rounding flips the set's time between the leader's clock and the others'. Each flip is a setback or a late stamp, at which the slicer cuts.

**Why it is open.** Hysteresis needs new state in a clock that every thread reads, and it was found minutes before the release. Fewer cuts in the slicer would hide setbacks again (KB1800).

**Test.** `tests/known/test_archive_slices.py`.
