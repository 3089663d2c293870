# KB454: `member add` waited for ever on a copy that kept failing

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** The new machine's disk was too small. After 90 s and over 130 failed copies the command still waited, and `status` gave
no cause.

**Cause.** The leader renewed its deadline whenever the joiner was copying. The copy's error went only to the joiner's log.

**Fix.** A member's note has the cause of its last failed copy, and its gossip counts the failures. A request that waits for it fails at a
failure that is at least the fifth, and comes 30 s or more after the first. So one long try is never cut short. The member goes on trying.

A joiner on 0.5.0 or earlier counts none, so 0.5.1 still waited for it. The others now count for it: a copy has failed if the joiner stops copying with its
log's end unmoved. Looking for that in the sampled status worked with 0.4.1 but not with 0.5.0, so each message of gossip is
looked at. With either release the command now ends after 31 s.

**Tests.** `StatusTracker.CountsTheFailedCopiesOfAReleaseThatReportsNone`, `test_failing_copy.py`, `CopyWatch.GivesUpOnlyOnANewFailureAfterManyOverTime`.

**Cost.** One trailing field in gossip. A joiner on 0.5.0 or earlier gives the cause only in its log.
