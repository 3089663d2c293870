# KB360: at an announced handover, writes that wait behind slow ones fail with no retry

**Found by** an independent, model-run check of the last fixes. Release 0.4.1 has it too.

**How it showed.** Writes with `w: 3` held all six of a PyMongo client's connections while a follower was paused. At each `replSetStepDown`, all 24 writes that waited
for a connection failed with `NotPrimaryError`. None had run. With the default write concern, none failed.

**Cause.** They go out with no transaction number, as in KB16. A member asked for a resend only if it lost the lead while it still called itself primary,
which it does not after a notice.

**Fix.** It asks for 2 s after it stops taking writes for any reason. Slow requests can hold a pool for longer, so the first refusal on each connection from before
then begins those 2 s again. Only a write that is refused before it is admitted gets the labels, and no connection is closed. Failures in three step-downs went from 72 to none,
also with mixed bulk writes, each of which ran whole and once.

**Test.** `test_one_that_has_lost_its_number_is_resent_after_an_announced_handover`.

**Cost.** A direct PyMongo client of a former leader tries its first write there three times before it fails.
