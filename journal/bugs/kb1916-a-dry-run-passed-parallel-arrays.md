# KB1916: a dry run passed a build that then aborted

**Found by** a model-run review of a fleet's daily work.

**How it showed.** `index create --unique --dry-run` said "No duplicates", and the build aborted on parallel arrays.

**Fix.** The dry run's scan already recorded such documents, but it read only the entries. It now fails with the build's own error.

**Test.** `test_a_dry_run_fails_as_the_build_would` in `test_cli_verdicts.py`.
