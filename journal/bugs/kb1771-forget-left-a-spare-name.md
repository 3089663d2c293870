# KB1771: `abort --forget` left a collection under a spare name

A model-run tester saw it once. **How it showed.** `run` was killed in a rename, and the collection stayed as `underway_mirror_` and its UUID, in either kind of target. A way back that was killed in a drop did the same to MongoDB's own collection, so after a lift by hand its documents seemed to be gone.

**Cause.** A rename, and a drop in MongoDB, begin with a rename to a spare name. Only the next `run` went on from there.

**Fix.** An `abort` that forgets the mirror and keeps the copy renames each such collection to its last saved name. If that is taken, it says where the documents are. It picks no other name, since that could be another collection's.
Plain `abort` leaves the name for `run` to resume from.

**Tests.** `test_a_forgotten_mirror_leaves_no_spare_name` and `test_nor_does_a_way_back_that_was_killed_in_a_drop` in `mirrors/test_late_requests.py`.
