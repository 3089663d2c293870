# KB1371: `migrate --all` left a renamed collection in the old format

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** A collection was renamed to a name that had had its turn. The command called it dropped, and exited with 0.

**Cause.** The collections were listed once.

**Fix.** The command lists them again, and migrates those in another format until none is left. It fails after ten passes.

**Test.** `tests/e2e/cli/test_migrate_beside_rename.py`.

**Cost.** One more `collStats` for each collection.
