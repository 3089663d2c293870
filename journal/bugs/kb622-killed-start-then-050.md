# KB622: a killed start and a return to 0.5.0 set the log aside

**Found by** an independent, model-run check of the fixes to recovery.

**How it showed.** A start after a reboot was killed between writing `store/LOGS` and `log/ID`. The member ran 0.5.0, and was upgraded again. Its store then did
not fit its log. A member of three caught up, and a set of one waited for an operator.

**Cause.** The fix of KB451. The store accepts the log's former id only until it moves on, and 0.5.0 moves it on without finishing the change.

**Fix.** The log first announces its next id, as an earlier one without an end, so both ids fit until the change is complete. The next start gives an announced id
an end. Simply writing `ID` first, which was the first idea, would move the same fault to a return to 0.5.1.

**Test.** `test_a_log_fits_after_a_killed_start_and_a_return_to_an_earlier_release`.

**Cost.** One more small write at an unverified start.
