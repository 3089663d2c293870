# KB200: a write that took effect looked like a definite failure

**Found by.** An independent, model-run check of the fix of KB32.

**How it showed.** A batch that passed `maxTimeMS`, or whose session moved on, answered only with the error, although its first statements
had committed. So did a write whose limit passed once it was logged, or while it waited for `w` members, and a `findAndModify` whose
projection failed. A killed batch answered 262, so its driver sent it again and undid the kill.

**Cause.** A call gave up its wait without knowing what the writer had logged, and the writer dropped its results at any error.

**Fix.** `Execution::Stop` makes the writer log no more and returns what it has logged; one atomic word orders it with each submission. The
reply then has MongoDB's form: counts, write errors for what never ran, and a `writeConcernError` for what may not have committed. A retry
that has met results of an earlier attempt cannot know how far that came, and answers 262. One that has met none has `NoWritesPerformed`.
A job's error, and that of a catalog change which is still queued, keep `ok: 0` and gain a `writeConcernError`.

An independent, model-run check of this fix found that a job which was stopped after an earlier statement of its batch was left out of
the reply's counts (KB263). It is now that statement's result. Its reply also has a `writeConcernError`, since a write error alone says that
the statement changed nothing. With limits from 1 ms to 5 s, ordered and unordered, the counts matched the documents in 44 of 44 batches.

**Test.** `tests/e2e/test_cut_writes.py`, and `test_its_count_is_added_to_those_of_its_batch`.

**Cost.** Two compare-and-swaps and one allocation for each write. As on MongoDB, a driver may go on to a bulk write's next batch after a
`writeConcernError`. A kill of a write that is logged whole still answers 262, since sending that again runs nothing new.
