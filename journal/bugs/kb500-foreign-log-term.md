# KB500: one member's wrong log stopped a healthy set

**Found by** an independent, model-run check of the fixes to restores and wrong disks.

**How it showed.** One of three members started with the `log/` of a set that had been forced. The whole set stopped taking writes.

**Cause.** A log that does not fit its store starts afresh, which since the fix of KB451 any other set's log does. It lost its set's id, but
kept its term. So the others took a term of a later epoch, and concluded that a force had left them out.

**Fix.** If the store or `LOGGED` shows that the log may be another set's, it drops its term and vote too. The member is then like one that
has lost its log, and is unverified until it has caught up. The old log stays as `damaged/log.other-set` until the operator removes it,
since catching up here does not replace it. If the store was the wrong disk, the kept log returns with its own term and vote.

**Test.** `test_the_log_of_a_set_that_was_forced_does_not_stop_another`.

**Cost.** After a wrong log or another set's store, there is a folder to remove by hand.

**Not covered.** A wrong log beside an empty store, in a directory that has never been in this set, cannot be told from the member's own.
`tests/known/test_volumes.py` shows it.

**In 0.6.0.** A log that does not fit keeps its term only if the store or `LOGGED` names its set.
See `test_a_forced_sets_log_in_an_empty_directory_does_not_stop_another_set`.
