# KB1812: `abort --discard` of a mirror of 0.6.0 drops an equal view that the target had before

**Found by** a model-run tester of the fix of KB1760, which widened it to databases that have only views. Release 0.6.0's own `abort` does the same.

**Cause.** That release does not record which views it made. A target that had the view, and one that got it from the mirror, have the same records and the same catalog.

**It is open.** One of the two must be treated wrongly. Keeping the view was KB1760, in which a stale view outlasts a later `finish`. A dropped view can be made again from the source's equal one, so that is the lesser harm.

**Test.** `tests/known/test_views_of_old_mirrors.py`, an expected failure.

**Closed in 0.7.0,** which refuses an unfinished mirror of 0.6.0. Its expected failure went with it.
