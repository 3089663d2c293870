# KB443: a snapshot session saw several snapshots (narrowed, still open)

**Found by** an independent, model-run check of clients and drivers.

**How it showed.** A Node.js report sent its first two reads at once, and their totals did not add up. With `readConcernLevel=majority` in the URI, awaited reads did not either.

**Cause.** Neither first read names a snapshot, so each could get its own. With a read concern on the client, that driver asks for no snapshot at all.

**Fix.** First reads of a session that wait for a snapshot together get the same one, which is new enough for all. They also wait for connections that are being opened, as in KB442.
Wrong reports fell from 18 of 1,600 to 2 of 1,600.

**Test.** `FirstReadsTest` and `test_an_answer_that_changes_a_session_waits_for_a_connection_that_is_opening`.
`FirstReadsTest` fails if reads are not grouped. It did not cover a group that chose twice, or a read that joined after the choice, so it has a second case, which was seen to fail for each.

**Cost.** With an asynchronous driver, a session's first read can take 20 to 250 ms longer just after its client has opened an idle connection.

**Still open.** A read that arrives after the choice, or at another member. Drivers reuse session ids, so it looks like the first read of a new session, which must see its
client's latest writes. And no server can tell that a plain majority read was meant for a snapshot. `tests/known/test_node_driver.py` shows the first, and
`test_a_node_snapshot_session_sees_one_snapshot` in `tests/clients/scenarios.py` the second.

## The same commands

`tests/clients/lookalikes.js` checks both arguments on the real driver. Two first reads that overlap send the commands of two snapshot sessions in turn, since the second takes the first one's id.
With a read concern, a snapshot session sends the commands of a plain one without causal consistency. In each pair, only the second program must see a write that commits between the reads.
The comparison leaves out the values of cluster times, which this driver keeps for each connection. The test of the read concern still fails with Node.js 7.10.1 and 8.0.0, whose code for sessions is unchanged.
