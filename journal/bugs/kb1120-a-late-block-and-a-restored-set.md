# KB1120 to KB1124: five faults of mirrors

**Found by** an independent, model-run check, before mirrors were released. The tests are in `mirrors/test_mirror.py`, and failed before the fixes.

## KB1120: a MongoDB source stayed blocked

`setUserWriteBlockMode` waits for open transactions, and goes on when its caller dies. If `run` ended in that wait, the release found no block and recorded that there was none. The block then landed, and no command lifted it.

The command now carries the block's name as its comment. A release first kills any such operation of its own mirror, waits until it has gone, and only then looks for a block.
Sending the lift regardless was not built: it would leave the source's writes stalled behind the transaction, past `--max-pause-seconds`.

## KB1121: the way back from a restored set dropped the old collections

A restore changes the first half of every UUID. So the mirror took each collection for dropped and made anew, and dropped the old side's copy before it had copied anything.
KB1065 had the same cause, and its fix covered only `abort --discard`.

The plan now gives the saved UUIDs their present form. It starts from the present, and compares everything. A restored target is refused, since its records may be older than a pause that the source has since had.

## KB1122: one database's return opens the others

MongoDB's one block has no name or scope, and the returning database needs it lifted. The mirrors that rely on it may keep their records in other sets, so none can tell whether another does.
`check` and `run` now say so on such a way back. It was [fixed later](kb1122-one-return-opened-other-databases.md).

## KB1123: a build outlived its run and its original

If `run` ended while the target built an index, and the source then dropped that index, the next `run` listed it on neither side. It committed after the finish, and a TTL index then expired documents that the source had kept.

The mirror now waits for a collection's builds in the target before it compares its indexes. Aborting the build would be quicker, but a move of one firm may drop nothing, and a build that is still wanted should go on.

## KB1124: the first fix of KB1120 left a race

While the command writes its record, `currentOp` shows it as an insert, which the filter missed. `serverStatus` then gives the mode 0, for unknown, which was read as no block.
The filter now goes by the comment alone, and an unknown mode is asked for again.

A request that is still on its way to either kind of source cannot be seen or called off. A `run` that lives lifts such a block itself. If it has died, nothing does: that is [KB1091](kb1091-a-late-block-outlasted-abort.md).
