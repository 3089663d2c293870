# KB1253: a mirror's record in a dump dropped another set's collections

**Found by** an independent, model-run check of release 0.6.0.

A dump carried `admin.underway_mirror` to a third set. A discard there mapped the recorded UUIDs as it would after a restore, and dropped three unrelated
collections.

**Fix.** A backup carries the target's block, and a dump does not. So a record without its block deletes nothing. The record also names its target now, and a
copy of it elsewhere cannot lift a sealed block of the source.

**Test.** `test_a_record_that_a_dump_has_carried_deletes_nothing` in `mirrors/test_giving_up.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
