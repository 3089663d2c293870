# KB620: a survivor with an old configuration stopped a harmless force

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** A survivor had been down while a member was replaced. It withheld its vote, and advised forcing a survivor without a log alone, which lost
50 of 100 acknowledged inserts. No release has the veto.

**Cause.** The fix of KB452. A member hears only those that it lists, so it overlooked the replacement, which had the newest log.

**Fix.** A survivor judges the whole force only if it hears every member named. If the member that is asked does not, its refusal says so, and
no longer advises forcing one alone.

**Test.** `ForceVeto.JudgesOnlyTheCandidateWhileASurvivorIsUnheard`.

**Cost.** None.
