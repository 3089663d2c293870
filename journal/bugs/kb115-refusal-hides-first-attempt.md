# KB115: a write that took effect was reported as refused for overload

**Found by.** An independent, model-run check of the stock clients.

**How it showed.** Its reply was lost, its retry was dropped unread, and the driver reported only that refusal.

**Cause.** Such a refusal lacked `NoWritesPerformed`, since no `txnNumber` had been read.

**Fix.** It has the label, so drivers report the first attempt's error.

**Test.** `tests/e2e/test_driver_habits.py`: `test_a_message_dropped_unread_does_not_hide_an_earlier_attempt`.

**Cost.** None.
