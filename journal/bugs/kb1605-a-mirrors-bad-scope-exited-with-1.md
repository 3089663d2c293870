# KB1605: a bad `mirror --db` or `--where` exited with 1

A model-run check of the command line found it. The manual gives a wrong command line the exit code 2.

**Cause.** These options were refused by ordinary errors, some only after both sets had answered.

**Fix.** All commands of the mirror check them before they connect, and exit with 2.

**Test.** `test_bad_requests_get_a_clear_error` in `mirrors/test_mirror.py`.
