# KB414: a member that had only missed a unique index was sent for a copy

**Found by** an independent, model-run check of the fixes for KB171 and KB410.

**How it showed.** One member was late with a unique index. While a holder rebooted, a client set `prepareUnique` on another index. The holder then
copied a whole store without a vote, and one crash stopped the set.

**Cause.** The fix for KB171 took any log that ended before the newest unique index for one that had lost it.

**Fix.** The leader orders the copy only if it has seen that member's log reach the index. Passing over `collMod` was rejected: any other index that
takes effect during a reboot would do the same.

**Test.** `StaleDisk.AUniqueIndexThatTookEffectDuringARebootIsNotCopied`.

**Cost.** KB171 remained under a leader that was elected while the member was away, until members asked for themselves.
