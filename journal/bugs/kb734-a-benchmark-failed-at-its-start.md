# KB734: `tools/peak.py` sometimes failed 2 s after its start

**Found by** an independent, model-run measurement, once in 12 runs. Its traceback from PyMongo was not kept.

**Cause.** The scripts poll `hello` while a set starts. A connection that PyMongo opens before the member serves has no sessions, so the member
closes it at its next `hello` (`HasSpoiledPool`). PyMongo does not retry `command`, and raised `AutoReconnect`. Polling without a pause
repeats that failure at that moment of the start.

**Fix.** `pinned_sets.ask` sends the command once more.

**Test.** `test_a_question_outlasts_a_closed_connection`.
