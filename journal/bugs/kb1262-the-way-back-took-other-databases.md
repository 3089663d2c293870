# KB1262: the way back moved and blocked data that had never been mirrored

**Found by** an independent, model-run check of release 0.6.0.

The new set's own database was copied to MongoDB, and then refused writes for good. The way back did not inherit the first mirror's exceptions.

**Fix.** It now leaves them out of its listing, its stream and its block.

**Test.** `test_the_way_back_leaves_out_what_the_first_mirror_did` in `mirrors/test_giving_up.py`.
