# KB1091: a block that arrived late outlasted `abort`

**Found by** a model-run check before release 0.6.0.

If `run` died and its block arrived after the finish had failed, nothing lifted it. The request had no condition.

**Fix.** On Underway a block now replaces a reservation, so a late one fails. On MongoDB the request is recorded first, so `abort` knows the late block for its
own and lifts it.

The record now names the request's connection. While it may still arrive, `run` keeps looking and lifts it, and `abort` says so. See [late requests](../design/late-requests-to-mongodb.md).

**What remains.** With no process alive, the late block stays until the next command. `tests/known/test_mongodbs_block.py` shows it. These were tried on MongoDB 7.0.34:

| Attempt | Result |
|---|---|
| Send the command with a `txnNumber`, in a transaction, or with a `collectionUUID` | Each is refused, so nothing that `abort` changes can void it |
| Write MongoDB's own record of the block instead, which is a plain write that a session can fence | The block took effect, but did not wait for an open transaction. That one then committed, so a finish would lose its writes. Only the command takes the lock that waits |

Where logins are enforced, the request could be sent by a user that is made for it, and that `abort` drops. That was not built. It does nothing for a set without logins, and each kill would leave a user that may block all writes.

**Test.** `test_run_lifts_a_block_that_reached_mongodb_late` and `test_a_block_that_arrives_after_its_finish_has_failed_is_void` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
