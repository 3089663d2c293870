# KB370: running drivers rejected a restored set, if the old set's founder had a fast clock

**Found by** an independent, model-run check of the core.

**How it showed.** A set was founded with a clock an hour fast, and restored at the same addresses. A running PyMongo called its leader stale.

**Cause.** `electionId` begins with the time of the founding (KB17), which came from the wall clock alone.

**Fix.** A backup records its set's cluster time, and the restored set is founded no earlier than the next second.

**What remains.** A backup by an earlier release has no such record (see also KB413). Nor does a backup know of a later force.
Those still rely on the clocks.

**Test.** `test_a_restored_set_outranks_one_that_was_founded_with_a_fast_clock`.

**Cost.** A second line in `ORIGIN`. The restored set's cluster time is as far ahead as the old one's.
