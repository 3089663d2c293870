# KB1192: a MongoDB source that was restored from its files emptied the only current copy

A model-run review of 0.6.0's manual and journal found it. All 100 documents of a later collection left the target, and `run` went on.

**Cause.** Such a set keeps its id, which was all that the mirror checked.

**Fix.** The mirror raises a count in the source, saves it with its checkpoint, and checks it on each new connection. See [the design
note](../design/mirror-witnesses.md).

**Test.** `test_a_source_restored_from_its_files_leaves_the_copy` in `tests/e2e/mirrors/test_outdated_knowledge.py`.
