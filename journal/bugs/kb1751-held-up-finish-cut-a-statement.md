# KB1751: a `finish` that was held up cut a long statement short

A model-run test of the fix for KB1715 found it. **How it showed.** `finish` was suspended until after the comparison, and an `updateMany` began in MongoDB. Three seconds later `finish` went on and exited with 0. The statement got error 371 after 647 of 3,000 documents.

**Cause.** `run` looked for long writes before it said that it was ready, and that word had no age limit. The second look came only with a `root` login, and only if the wait for that login was long.

**Fix.** Just before the block, `run` looks again whenever its last clear look is older than half a second, whatever took the time.

**Cost.** On a slow network that is one more look, and half a second more if it sees any write. It counts towards `--max-pause-seconds`, but the source takes writes meanwhile.

**Test.** `test_a_finish_that_was_held_up_looks_for_long_writes_again` in `mirrors/test_outdated_knowledge.py`.
