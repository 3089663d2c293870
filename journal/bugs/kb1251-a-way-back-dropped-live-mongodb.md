# KB1251: a way back dropped the live database of MongoDB

**Found by** an independent, model-run check of release 0.6.0.

After a rehearsal the operator lifted MongoDB's block and dropped the rehearsal's copy. The way back followed that drop, because it looked for the block only
when it first began.

**Fix.** It now looks for its hold before each write, every two seconds and at each resume. That costs two small reads for each batch. MongoDB's writes take no
condition, so a batch that is already on its way at the lift still lands.

**Test.** `test_a_way_back_stops_once_the_old_set_takes_writes` in `mirrors/test_giving_up.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
