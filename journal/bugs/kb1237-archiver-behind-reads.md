# KB1237: long reads stopped the archiver and backups

**Found by** an independent, model-run check of release 0.6.0.

**How it showed.** With four reports on its follower, the archiver saved nothing for 75 s.

**Cause.** Its commands queued for the threads of long reads.

**Fix.** Commands that need the role of an archiver or an administrator have a pool of their own.

**Test.** `test_a_backup_passes_long_reads`.
