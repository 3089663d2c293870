# KB1563: a salvage threw away stores that were ahead of every log

**Found by** a model-run test of KB37's fix, before its release.

**How it showed.** Each member had one bad bit in an old record of its last segment. Even with `--accept-data-loss`, nothing was saved.

**Cause.** Damage ends a log there, and a store counted only if a log held its position.

**Fix.** If a store of the set is past the newest log, or there is no log, the salvage takes the stores at the greatest position and replays nothing.
That needs the flag. Stores at earlier positions are left out with a warning, since nothing says what has changed in between.

**Test.** `test_stores_that_are_ahead_of_every_log_are_used_with_consent`.
