# KB1372: release 0.5.2 expired the documents of a held restore

An independent, model-run check of 0.6.0 found it. The newer `restore` called the directory held, and the older release served it.

**Cause.** The copy kept the backup's store version, although only later releases heed a hold.

**Fix.** A store that holds anything gets at least version 7. So 0.5.2 refuses it, and cannot join its set.

**Test.** `test_a_release_that_would_ignore_the_hold_refuses_the_directory` in `tests/e2e/backups/test_what_restores_keep.py`.

**Cost.** Going back to 0.5.2 by such a backup needs that release's own `restore`.
