# KB551: a log that came back from an empty member of a forced set stopped its own set

**Found by** an independent, model-run check of the last fixes. It is the rest of KB532, and is open. Release 0.5.0 has it too.

**How it showed.** A log was mounted by mistake in a set that had once been forced, beside an empty store, and was then put back. All members of its own set
said that it had been forced, and stopped.

**Cause.** The log took the other set's term, which is of a later epoch, and the kept log takes that over.

**Not tried.** The kept log could always ignore a later epoch. But a member that started without its store would then forget a true force of its own set.

**Test.** `test_a_log_comes_back_from_an_empty_member_of_a_forced_set`, in `tests/known/test_volumes.py`.
