# KB800: killCursors did not stop a running getMore

**Found by** an independent, model-run check.

**How it showed.** The `getMore` held a thread until its batch was full, and only then failed.

**Fix.** Closing a cursor kills the operation that has borrowed it.

**Test.** `test_kill_cursors_stops_a_running_get_more`.
