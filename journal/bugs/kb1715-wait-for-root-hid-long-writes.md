# KB1715: `finish` cut short a statement that began during its wait for the login's requests

A model-run test of the fix for [KB1675](kb1675-running-write-kept-root.md) found it, and that fix caused it. **How it showed.** An `updateMany` began 6 s before the block, while a follower lagged. It got error 371, and both sets kept 575 of its 1,000 changes.

**Cause.** The last look for long writes came before that wait, which may take half of `--max-pause-seconds`.

**Fix.** If more than 250 ms have passed since the block was reserved, `run` looks again and waits for what it finds. The finish fails if that is still running at half the limit, or after 750 ms if that is later.

**Cost.** After such a wait, a busy source needs another half second before the block, and takes writes meanwhile. This was not measured.

**Test.** `test_finish_waits_for_a_statement_that_begins_during_that_wait` in `mirrors/test_shared_login.py`.
