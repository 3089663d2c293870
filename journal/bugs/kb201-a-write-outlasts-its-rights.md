# KB201: a write that waited or ran long took effect after its user had lost the right

**Found by.** An independent, model-run check of the fix of KB75.

**How it showed.** An `updateMany` with a slow filter changed every document seconds after `dropUser` had been acknowledged.

**Cause.** Rights were last checked when the request entered the writer, which has its own queues, waits and scans.

**Fix.** A write carries its caller and the position at which the rights were checked. If a catalog change has been logged since, the
sequencer checks them again under its lock, and first waits for a logged change of that user to be applied. So nothing follows the change
in the log that the change forbids. This covers each entry of a batch, a commit, a job's first entry and a collection that an insert
creates. A statement in a transaction logs nothing, and is checked again before it is answered. A job that has begun goes on, like a build.

**Test.** `tests/e2e/test_rights_in_time.py`: `test_a_write_that_outlasts_its_rights_is_refused`.

**Cost.** Under `--auth`, a few allocations for each write. One comparison under the sequencer's lock.
