# KB620: a survivor with an old configuration stopped a harmless force

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** A survivor had been down while a member was replaced. It withheld its vote, and advised forcing a survivor without a log alone, which lost
50 of 100 acknowledged inserts. No release has the veto.

**Cause.** The fix of KB452. A member hears only those that it lists, so it overlooked the replacement, which had the newest log.

**Fix.** At first a survivor judged the whole force only if it heard every member named, which caused KB660 to KB662. Now it also counts
the log of the candidate. See `kb660-force-with-an-unheard-survivor.md`.

**Test.** `ForceVeto.EachSurvivorJudgesByThoseThatItHearsAndTheCandidate`.

**Cost.** None.
