# KB1251: a way back dropped the live database of MongoDB

**Found by** an independent, model-run check of release 0.6.0.

After a rehearsal the operator lifted MongoDB's block and dropped the rehearsal's copy. The way back followed that drop, because it looked for the block only
when it first began.

**Fix.** It now looks for its hold before each write, every two seconds and at each resume. That costs two small reads for each batch.

MongoDB's writes take no condition, so a batch that was already on its way at the lift still overwrote what applications had written since. Each batch is now a transaction, and the look comes between its write and its commit.
If the hold still stands then, an application's write to those documents waits for the commit, and comes last. One statement's error aborts a transaction, so such a batch is halved until it is alone.
That costs a way back to MongoDB one more round trip for each batch.

A drop cannot be in a transaction. So the collection is first renamed aside, and the look comes between that and its drop. If the hold has gone, it is renamed back. See [late requests](../design/late-requests-to-mongodb.md).

No command on users can be in a transaction, but a write to `admin.system.users` can. So users are now changed and dropped as documents are.

**What remains, and why.** A change of an index, an option or a view that is on its way at a lift by hand still lands, and so does a document that no transaction can hold. To stop it, the request must fail after the lift, or the lift must wait for it.
Each way to either was tried on MongoDB 7.0.34:

| Attempt | Result |
|---|---|
| `dropIndexes`, `collMod`, `createIndexes` or a view's `create` in a transaction | All four are refused |
| Hold MongoDB's record of the block in a transaction, so that the lift waits | Refused: no transaction may use `config` |
| Keep any transaction open, so that the lift waits | The lift passed at once |

The one condition that such a command takes is the collection's UUID, and a lift changes nothing but that record. Undoing the change afterwards was not built: the undo is as late as the change, and could remove what an application has made since.
`tests/known/test_mongodbs_block.py` shows it.

**Test.** `test_a_way_back_stops_once_the_old_set_takes_writes` and `test_a_way_backs_late_write_overwrites_none_of_live_mongodb` in `mirrors/test_giving_up.py`, and `test_a_way_backs_late_drop_leaves_live_mongodb_alone` and `test_a_way_backs_late_change_leaves_live_mongodbs_users_alone` in `mirrors/test_late_requests.py`. See [who owns the data](../design/who-owns-mirrored-data.md).
