# KB1260: a firm had two writers once its way back was given up

**Found by** an independent, model-run check of release 0.6.0.

The way back lifted the first move's block when it began, and its discard lifted its own.

**Fix.** A way back now takes that very block over at a higher epoch, and a discard hands it back. The discard also keeps the old copy, which the way back did
not make, and which may be the only one. `remove` then deletes a firm as usual.

**Test.** `test_a_firm_whose_way_back_is_given_up_can_be_removed_and_stays_refused` in `mirrors/test_giving_up.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
