# KB1731: a pause of a member of 0.6.0 puts the time before a later restart in doubt

**Found by** a model-run tester of the fix for KB1699, which caused it. It is open.

**How it shows.** With right clocks, the only member, of 0.6.0, is paused for 8 s, writes and restarts, all while the archiver is paused. The 8 s before the restart are refused until the note in `doubts/` is deleted.

**Cause.** That release marks no stamp as late, so the archiver takes the step for a freeze and allows for it. It then sees a fall of that size.

**Why it stays.** No fix was attempted, for lack of time, and it has no expected failure. Undoing the fix for KB1699 would trade this refusal for a wrong restore.
