# KB1755: a stream from the `operationTime` of a `$merge` or `$out` missed its events

**Found by** a model-run tester.

**How it showed.** Beside other writers, such a stream had none of the write's events in 3 to 5 of 10 tries.

**Cause.** The reply carried the position of the store's current snapshot.

**Fix.** It carries that of the commit, the rename or the job's last entry.

**Test.** `test_the_operation_time_is_that_of_the_last_event`.
