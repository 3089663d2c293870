# KB1212: streams got only the net changes of a very large transaction

**Found by** a model-run review of the manual against the promises.

**How it showed.** A transaction replaced one document of 1 MiB 30 times. A stream gave one event, and nothing said that 29 were missing.

**Cause.** A transaction is one entry, and is held in memory until its commit. Past 24 MiB of details it dropped them all.

**Fix.** Past that size, the next statement or the commit logs the details ahead, in ticks of about 4 MiB that hold only superseded writes. Apply passes over those. The commit names
their positions, and the decoder gives their events there, so an abort or a failover shows nothing. Memory stays bounded, however often a transaction writes.

| Option, by reading | Why it lost |
|---|---|
| Refuse such a transaction | It breaks programs that have no stream |
| Mark the events, or fail the stream | The changes are still missing |
| Use the pieces of large statements | Only one change may be in pieces at a time, and only of one collection |

**Tests.** `tests/e2e/streams/test_large_transactions.py`.

**Cost.** It needs set version 8, and until then the net change remains. Such a transaction logs every version, even if it aborts, and waits or fails as other writes do when the set is overloaded
or full. A stream whose scope includes the transaction needs the log from its first tick, as for a large statement, and gets error 286 if no member has kept that.
