# KB360: at an announced handover, writes that wait behind slow ones fail with no retry (open)

**Found by** an independent, model-run check of the last fixes. Release 0.4.1 has it too.

**How it showed.** Writes with `w: 3` held all six of a PyMongo client's connections while a follower was paused. At each `replSetStepDown`, all 24 writes that waited
for a connection failed with `NotPrimaryError`. None had run. With the default write concern, none failed.

**Cause,** by reading. They go out with no transaction number, as in KB16. A member asks for a resend only if it lost the lead while it still called itself primary,
which it does not after a notice.

**Fix.** None was tried. Setting `deposed_until_` in `src/command/topology.cc` whenever the writable term ends should do.

**Test.** An expected failure in `tests/known/test_announced_handover.py`.
