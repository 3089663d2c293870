# KB413: running drivers still rejected some restored sets after a fast clock

**Found by** an independent, model-run check of KB370's fix.

**How it showed.** The old set's founder was an hour fast. A running PyMongo called the restored set's leader stale, if the backup came from a member without a leader,
or if one backup was restored a second time after an election in the first restored set.

**Cause.** A backup without a leader had no `ORIGIN`, and so no time. And while the backup's time is ahead of the clock, each restore of it is founded in the same second.

**Fix.** Such a backup now records the time, under an empty first line.

**What remains.** The second restore. Its inputs are the same backup and a clock that is behind it, and it knows nothing of the first. Adding the time since the backup
to the floor was considered and not tried: it compares the clocks of two more machines, and would carry the error into every later restore. Restarting the drivers ends it.

**Test.** `test_a_survivors_backup_also_outranks_a_fast_clock`, and the expected failure `test_a_second_restore_outranks_the_first`.

**Cost.** None.
