# KB1243: validators used up the memory for patterns

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** Half of 3,000 collections refused every write with error 146.

**Cause.** The leader kept every parsed validator for its whole term.

**Fix.** Parsed validators hold 64 MiB of compiled patterns in all, and the oldest is dropped first. One validator may not be defined with more. Equal
patterns within it are shared, and a delete parses nothing.

**Test.** `test_validators_do_not_use_up_the_memory_for_patterns`.

**Cost.** Past that share, writes compile their validators again.
