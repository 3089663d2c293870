# KB1593: a stopped `mirror run` left a transaction open in MongoDB

A model-run test of the fixes for 0.6.1 found it, and no release has it. **How it showed.** After SIGTERM and a lift by hand, the first write to those documents took 84 s.

**Cause.** A stopped client sends nothing more, so it did not send the abort either.

**Fix.** Any failure of the transaction sends its abort, also after a stop. A killed `run` can send none, which is a known issue.

**Test.** `test_a_way_back_that_is_stopped_leaves_no_transaction_open`.
