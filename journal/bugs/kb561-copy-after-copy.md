# KB561: a long copy under steady writes was followed by another

**Found by** an independent, model-run check of the core.

**How it showed.** After a copy of 86 s, which brought 1.2 GB of log, the member took no entries for 30 s and had to copy again, without end.
Release 0.4.1 caught up after one copy.

**Cause.** The fix of KB140. The copy's log counted as a backlog, so the member declined entries until it had applied nearly all of it. The others
trimmed them meanwhile.

**Fix.** Only growth counts: the unapplied log must exceed the least that it has been since the start or the last copy. The same run now catches up
after one copy.

**Test.** `test_a_follower_takes_entries_while_it_applies_a_long_log_that_it_began_with`. It gets its long log by a restart, since a copy would take minutes.

**Cost.** A follower that cannot apply may keep 160 MiB more log after each restart.
