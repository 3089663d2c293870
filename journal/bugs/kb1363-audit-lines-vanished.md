# KB1363: audit lines vanished while the log's reader restarted

An independent, model-run check of 0.6.0 found it. They were neither written nor counted. A full disk did the same, and left half a line.

**Cause.** The writer discarded the rest of a batch when `write` failed.

**Fix.** It tries the same bytes again every 50 ms. Later lines wait in the buffer, and are counted once that is full.

**Test.** `test_audit_lines_wait_for_the_logs_next_reader` in `tests/e2e/security/test_safe_defaults.py`.
