# KB1718: a long `explain` under the mirror's login failed `finish`

A model-run test of the fix for [KB1675](kb1675-running-write-kept-root.md) found it, and that fix caused it. **How it showed.** `finish` failed, and said that the block would not stop the request.

**Cause.** The wait takes every command for a write unless a list names it as a read.

**Fix.** The list now has `explain`, `validate`, `dbHash`, `dataSize` and an inline `mapReduce`. An unknown command still counts as a write, which is the safe side.

**Test.** `test_finish_does_not_wait_for_an_explain` in `mirrors/test_shared_login.py`. No test covers the other four.
