# KB551: a log that came back from an empty member of a forced set stopped its own set

**Found by** an independent, model-run check of the last fixes. It is the rest of KB532. Releases 0.5.0 and 0.5.1 have it.

**How it showed.** A log was mounted by mistake in a set that had once been forced, beside an empty store, and was then put back. All members of its own set
said that it had been forced, and stopped.

**Cause.** The log took the other set's term, which is of a later epoch, and the kept log takes that over.

**Fix.** When a log is kept in a directory whose `LOGGED` does not name its set, `log/ASTRAY` records that, and travels with it. Such a log returns without
a later epoch. Always ignoring that epoch was rejected: a member that started without its store would forget its vote in a true force of its own set.

**Tests.** `test_a_log_comes_back_from_an_empty_member_of_a_forced_set`, and for the true force `test_a_log_that_was_kept_at_home_remembers_its_own_sets_force`.

**Cost.** One small file. A member that has lost `LOGGED` too can forget such a force. It is then unverified, like any member on an old disk.
