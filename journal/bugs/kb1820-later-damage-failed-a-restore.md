# KB1820: a damaged slice failed restores to all earlier times

**Found by** a model-run tester of the fix for KB1800, which widened it. **Narrowed.**

**How it showed.** The first slice after an outage was damaged. A restore to a time before the outage exited with 1, though `verify` listed that time.

**Cause.** A restore searches the later log for a setback past its time, and any failed read ended it. The fix for KB1800 added long slices, and those after one whose time stands, to that search.

**Fix.** The search passes over such a slice with a warning, and goes on with the rest. So it sees more than if the file were deleted. If other slices show a setback that reaches the time, the restore needs the damaged one and fails.

**Still open,** as before KB1800: a damaged later slice whose time stands fails the restore, and `verify` does not foretell that. Its name is the very sign of a setback, and only its contents tell that from an outage. To pass over it
would trade a refusal, which names the file to delete, for a restore that may be wrong. To make `verify` agree was not tried.

**Tests.** `test_a_damaged_slice_after_a_pause_costs_no_earlier_time` and the two `SetbackTest.ADamagedSlice` tests. `tests/known/test_archive_slices.py` has the rest.
