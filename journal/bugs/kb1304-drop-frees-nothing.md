# KB1304: a drop on a full disk freed nothing

**Found by** an independent, model-run check.

**How it showed.** After a drop of one of two collections of 290 MiB, the tables stayed at 576 MiB.

**Cause.** Its data was in level 0, whose compaction did not fit and was only ever tried whole.

**Fix.** Tables are unlinked in every family first. If a compaction does not fit, the filter for dropped prefixes stays on, and the sweeper takes the family down in
pieces. The filter ignores snapshots, so it gets only prefixes that are durably dropped and unseen.

**Test.** `test_a_drop_frees_a_disk_that_has_no_room_to_rewrite_what_stays` in `tests/e2e/disks/test_dead_space.py`.
