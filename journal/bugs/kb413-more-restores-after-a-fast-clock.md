# KB413: running drivers still rejected some restored sets after a fast clock

**Found by** an independent, model-run check of KB370's fix.

**How it showed.** The old set's founder was an hour fast. A running PyMongo called the restored set's leader stale, if the backup came from a member without a leader,
or if one backup was restored a second time after an election in the first restored set.

**Cause.** A backup without a leader had no `ORIGIN`, and so no time. And while the backup's time is ahead of the clock, each restore of it is founded in the same second.

**Fix.** Such a backup now records the time, under an empty first line. And since 0.5.1, while that time is 2 s or more ahead, the restored set's first term
rises with the clock, by one for each tick. The term is the rest of `electionId`, so a later restore outranks an earlier one and its elections. Nearer than
that, a set is founded one second later and begins at term 1.

**Rejected.** Adding the time since the backup to the founding carries the error past the hour, so a restore of an early backup would outrank a later restore
of a later one.

**What remains.** While the clock is behind, a restore loses to a set whose time its backup does not hold: the backup is by a release before 0.5, or a set
has been forced, or restored from a backup of a restored set, since. Each of those raises the time, by any amount in all, and leaves the restore's inputs
as they were. Restarting the drivers ends it.

**Test.** `test_a_survivors_backup_also_outranks_a_fast_clock`, `test_a_second_restore_outranks_the_first`, and the expected failure
`test_a_restore_outranks_every_earlier_set`.

**Cost.** Such a set's terms begin near 2^30, which takes four more bytes wherever a term is stored or sent as a varint.
