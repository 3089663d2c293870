# KB1195: a write to a MongoDB target after the comparison went unnoticed

A model-run review of 0.6.0's manual and journal found it. `finish` exited with 0 while the target lacked a document.

**Cause.** Nothing stops applications from writing to a MongoDB target, and each document was compared once.

**Fix.** During a finish the mirror follows that target's change stream, and compares again whatever it names. The copies agree only once that stream has passed
a write that the mirror makes in the pause. A write after that one cannot be seen, and stays like a write after the finish.

MongoDB's block was not used, since it would stop the target's other databases. Events do not name their writer, so the mirror's own writes are read once more.

**Test.** `test_a_write_to_a_mongodb_target_after_the_comparison_fails_the_finish` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
