# KB520: a plain statement starved behind later `runAsJob` ones

**Found by** an independent, model-run check of the fix for KB441, before its release.

**How it showed.** While several clients kept sending one `updateMany` with `runAsJob`, the same statement without it never ended.

**Cause.** A request without a turn counted as later than every turn, including those taken after it arrived.

**Fix.** It waits only for the turns that were taken when it first asked.

**Test.** `APlainStatementWaitsOnlyForEarlierTurns`.

**Cost.** None.
