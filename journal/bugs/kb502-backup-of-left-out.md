# KB502: a member that a force left out could not be backed up

**Found by** an independent, model-run check of the fixes to restores and wrong disks.

**How it showed.** A survivor without a log was forced alone. `backup --from` then refused a left-out member, which held more writes, as
another set's.

**Cause.** Since the fix of KB453 the command follows the set to its new id, and the left-out member keeps the old one.

**Fix.** It also accepts a member that has the set's former id, and copies it over a direct connection. The first alone failed in 15 of 60
loaded runs, since the set's client breaks off a slow request to a member that it takes for another set's.

**Test.** `test_the_command_line_follows_it_once_it_is_forced_alone`.

**Cost.** None.
