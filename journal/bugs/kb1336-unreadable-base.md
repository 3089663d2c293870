# KB1336: a restore did not pass over a base that it could not read

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** One table of the newest base gave EIO, and the restore failed although an older base was whole.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A failed read of a base's file or manifest is reported as damage is, so a restore uses an older base and the archiver fetches the file again. A failed write of
the restored copy is not.

**Test.** `test_a_restore_takes_an_older_base_for_an_unreadable_one`.
