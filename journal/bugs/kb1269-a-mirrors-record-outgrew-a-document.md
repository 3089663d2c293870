# KB1269: a mirror's record passed 16 MiB

An independent, model-run check of 0.6.0 found it. With 22 collections that had long `_id`s, `run` could not begin.

**Cause.** The record had up to 65 ranges of every collection.

**Fix.** A collection whose copy has not begun is saved as one range, and is cut again after a restart. The record stays one document, since the checkpoint
relies on its atomic save.

**Test.** `test_collections_that_wait_for_their_turn_take_little_room_in_the_record` in `tests/e2e/mirrors/test_one_collections_trouble.py`.
