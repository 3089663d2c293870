# KB172: of two changes of members at once, one failed with "the version must be greater"

**Found by** an independent, model-run check of the fix for KB70.

**Cause.** The leader checks the version that it acts on, and shows one that trails it by a moment. The command line read the old one again,
and concluded that there had been no conflict.

**Fix.** It waits up to 1 s for the version to move before it gives up.

**Test.** `test_commands_that_run_at_once_succeed_only_if_they_hold`, which meets the race only now and then.

**Cost.** Other refusals with that code are reported 1 s later.
