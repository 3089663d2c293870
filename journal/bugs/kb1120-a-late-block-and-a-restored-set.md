# KB1120, KB1121 and KB1122: three faults of mirrors

**Found by** an independent, model-run check, before mirrors were released. The tests are in `mirrors/test_mirror.py`, and failed before the fixes.

## KB1120: a MongoDB source stayed blocked

`setUserWriteBlockMode` waits for open transactions, and goes on when its caller dies. If `run` ended in that wait, the release found no block and recorded that there was none. The block then landed, and no command lifted it.

The command now carries the block's name as its comment. A release first kills any such operation of its own mirror, waits until it has gone, and only then looks for a block.
Sending the lift regardless was not built: it would leave the source's writes stalled behind the transaction, past `--max-pause-seconds`.

## KB1121: the way back from a restored set dropped the old collections

A restore changes the first half of every UUID. So the mirror took each collection for dropped and made anew, and dropped the old side's copy before it had copied anything.
KB1065 had the same cause, and its fix covered only `abort --discard`.

The plan now gives the saved UUIDs their present form. It starts from the present, and compares everything. A restored target is refused, since its records may be older than a pause that the source has since had.

## KB1122: one database's return opens the others (open)

MongoDB's one block has no name or scope, and the returning database needs it lifted. The mirrors that rely on it may keep their records in other sets, so none can tell whether another does.
`check` and `run` now say so on such a way back. The test is in `tests/known/test_mirrors.py`.
