# KB73: during a long build, short builds made a healthy set change leader

**Found by** an independent, model-run check of jobs.

**How it showed.** A leader that was milliseconds late with a short build handed over at once, 4 times in 100 builds.

**Cause.** It hands over at once if it needs over 2 s more, and that time was the greatest over all its builds, even one that no member had
finished.

**Fix.** The time, and how long it has been measured, are kept for each build. Only a committed build counts, or a unique one that waits for
the leader alone.

**Test.** `CoordinatorTest.ALongBuildThatNobodyHasFinishedIsNoReasonToHandOver`.

**Cost.** None.
