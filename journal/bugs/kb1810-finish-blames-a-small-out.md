# KB1810: `finish` gave up during a passing batch, and blamed a small `$out`

**Found by** a model-run tester of the fix of [KB1772](kb1772-replacements-kept-finish-waiting.md), which caused it.

**How it showed.** With `--max-pause-seconds 5`, a report of one row was replaced four times a second, and a batch of 12 s put the mirror 1 to 2 s behind. `finish` failed and named the report. A second `finish` passed.

**Cause.** That fix counts any replacements while the lag does not fall. It cannot tell which writes cause the lag.

**It is open.** The message now names both causes, but `finish` still fails. Nothing is lost, and the source takes writes throughout, so this is less harm than KB1772's wait without end. No other fix was tried.

**Expected failure.** `test_finish_waits_for_the_end_of_a_batch` in `tests/known/test_finish_in_a_burst.py`. A relay delays the 40 steps of a batch. With 3 steps, and the same `$out`s, `finish` passes.
