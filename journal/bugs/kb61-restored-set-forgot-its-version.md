# KB61: a restored set forgot its set version

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A member of 0.3.1 joined a set that 0.4.1 had restored, and rewrote the catalog without the fields that it did not know.

**Cause.** The set version lived only in the log, and every copy was marked as store version 2.

**Fix.** From set version 4 on, a copy or backup is marked with that number as its store version, so older releases refuse it. The marker stays in the
generation, and a member that founds a set starts it at that version. Marking by the binary's version would have broken going back during an upgrade.

**Left.** A backup that an earlier release took has no such mark.

**Test.** `test_a_backup_carries_its_set_version_to_the_restored_set`.

**Cost.** An older release cannot restore a backup of a newer set.
