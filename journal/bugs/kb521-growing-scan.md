# KB521: each small `runAsJob` statement made the next slower

**Found by** an independent, model-run check of the fix for KB440, before its release.

**How it showed.** The leader's time for 1,000 such statements grew from 1.6 s to 11.4 s.

**Cause.** Each deleted one record and scanned the list, with all the deleted ones in it.

**Fix.** Only a term's first and every 251st scan the list and forget old records.

**Test.** `AtomicOnesAreForgottenInBatchesAndASlowOneBringsNoneBack`.

**Cost.** The list holds up to about 1,250 of them.
