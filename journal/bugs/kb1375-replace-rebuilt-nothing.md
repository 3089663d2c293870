# KB1375: `index replace` said done and rebuilt nothing

An independent, model-run check of 0.6.0 found it. A member without a vote was still at the index's first build.

**Cause.** The command took any committed job of that index that some member had not finished for its own earlier run.

**Fix.** A job's listing says whether it `replaces` an index, and the command joins only such a job, and only while a voter is at it. A command's result names the members
without a vote that are still at work. It does not wait for them, since the manual promises that no job does.

**Test.** `test_a_replacement_that_says_done_has_built_the_index` in `tests/e2e/cli/test_commands_beside_others.py`.
