# KB300: a set that was once forced never heard its empty witnesses

**Found by** an independent, model-run check of the operator's tools. KB223's fix caused it.

**How it showed.** A survivor was forced alone, and rebooted with two empty machines in its `--members`, as the manual says. It never led again.

**Cause.** It was unverified, so it needed their pre-votes. Those came from epoch 0, and were dropped as a left-out member's. The answer
to that used to move them to the new epoch, but an empty member now takes no term from a set that does not list it.

**Fix.** The answer to a pre-vote counts from any epoch if its sender has no set.

**Test.** `test_a_forced_set_hears_the_empty_members_that_it_names_after_a_reboot`.

**Cost.** None.
