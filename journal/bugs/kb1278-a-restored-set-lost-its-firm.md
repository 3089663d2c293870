# KB1278: a firm could be neither removed from a restored set nor brought back

**Found by** an independent, model-run check of release 0.6.0.

`remove` and the way back required the old set's id, which a restore changes.

**Fix.** Both now go by the name of the departure's block, which the backup has, and map the collections' UUIDs.

**Test.** `test_a_restored_old_set_keeps_its_link_to_a_firm` in `mirrors/test_giving_up.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
