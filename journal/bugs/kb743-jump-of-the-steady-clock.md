# KB743: a jump of the leader's clock source expired fresh documents

**Found by** an independent, model-run check of KB720's fix.

**How it showed.** The leader's wall and steady clocks jumped two hours together. The cluster time followed for good, and in 9 runs of 25 a TTL
index deleted every document.

**Cause.** The others' readings were carried forward by the leader's steady clock without limit, so until the next message all agreed with the jump.

**Fix.** No time counts as reached that is over a second past what enough of the others last said. That bound uses no clock of the leader's.

**Test.** `AJumpOfTheSteadyClockReachesNothing`.

**Cost.** Such a jump can move the log's time by a second. `$currentDate` can be late until the others are next heard.
