# KB622: a killed start and a return to 0.5.0 set the log aside

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** A start after a reboot was killed between writing `store/LOGS` and `log/ID`. The member ran 0.5.0, and was upgraded again. Its store then did
not fit its log. A member of three caught up, and a set of one waited for an operator.

**Cause.** The fix of KB451. The store accepts the log's former id only until it moves on, and 0.5.0 moves it on without finishing the change.

**Fix.** None; the bug is open. Writing `ID` first would move the same fault to a return to 0.5.1, so that was not built.

**Test.** `test_a_log_fits_after_a_killed_start_and_a_return_to_an_earlier_release` in `tests/known/test_volumes.py`, which is expected to fail.

**Cost.** One needless copy, or a force.
