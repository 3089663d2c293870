# KB1915: a fleet's backfill missed a firm that moved

**Found by** a model-run review of a fleet's daily work.

**How it showed.** A firm moved from a set that was waiting for `fleet update` to one that had finished. The command exited with 0, and the firm was never changed.

**Fix.** As a set's work begins, the command notes which mirrors to it have passed. When all sets are done, it runs again wherever that list has changed, until it finds no change.
The statement already had to bear repeating. The old set's departures would tell too, but they need a first reading before the rollout, when a set may be out of reach.

**What remains.** The list is in `admin`. A user who cannot read it is told that the command cannot tell. A second run also covers the set's other firms, as a second run by hand would.

**Test.** `test_a_backfill_reaches_a_firm_that_moves_meanwhile` in `test_backfills.py`.
