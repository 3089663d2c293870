# KB70: changes of members undid each other

**Found by** an independent, model-run check of the operator's tools. Another found the two forces.

**How it showed.** After an interrupted `member add`, `member remove` made the leader add and remove the member 200 times a second. Two
removals at once both succeeded, and one member voted again. Two `member force` with different lists both succeeded.

**Cause.** Each request pursued its whole list, any number ran at once, and the version was checked only on arrival, against a cached
status. A force accepted any newer time base as its own.

**Fix.** The version is checked under the node's lock, and only the newest request changes the configuration. An earlier one fails if the
newest contradicts it, and otherwise waits for its own part. A force compares the committed voters with its list. The command line reads the
configuration again after a conflict of versions, and no longer retries the leader's time-out, which made a mistyped `add` take 15 minutes.

**Test.** `tests/e2e/test_member_changes.py`, and `Goals.AForceFailsIfAnotherListWins`.

**Cost.** Of two removals at the same moment, one may fail and have to be repeated.
