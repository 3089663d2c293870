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

Where logins are enforced, the request could be sent by a user that is made for it, and that `abort` drops. In a prototype outside the mirror, that fence held: the user was made and logged in within 44 ms, and after `dropUser` its open connection's block was refused.
It was not built into the mirror, for these reasons:

- Of the built-in roles, only `root`, `backup` and `restore` may set the block, so the user needs a custom role or one of those. While a user with a custom role existed, `check` of all databases failed with "cannot be copied". A `run` halts on the same refusal, by reading.
  This release could skip that user, but another mirror of 0.6.0 on the same source could not.
- A late `createUser`, or a kill with no `abort`, leaves that user for good.
- It does nothing for a set without logins, which is the case that the expected failure shows.

So it would narrow the bug, at the price of new state in the operator's users. The bug loses no data, and `abort` already says that the request may still arrive.

**Test.** `test_run_lifts_a_block_that_reached_mongodb_late` and `test_a_block_that_arrives_after_its_finish_has_failed_is_void` in `mirrors/test_one_writer.py`. See [who owns the
data](../design/who-owns-mirrored-data.md).
