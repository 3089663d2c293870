# KB351: PyMongo reported success for a bulk write of which it had sent only a part

**Found by** an independent, model-run check of the last fixes.

**How it showed.** 30 threads sent `bulk_write([InsertOne, UpdateOne])` while both followers were paused six times. 97 returned normally with the update never sent.

**Cause.** If a bulk write's first attempt fails at the check-out of a connection, PyMongo 4.18 retries only its first kind of operation. KB16's fix closed connections
on purpose, so that the driver emptied its pool, and so made that happen at each unannounced loss of the lead.

**Fix.** The member answers instead. The waiting writes are resent by [the later fix for KB16](kb16-own-handover-fails-writes.md#a-leader-that-was-paused).

**Test.** `test_a_leader_that_steps_down_answers_a_retryable_write_and_keeps_its_connection`.

**Cost.** A PyMongo that does not know the labels of overload again fails the waiting writes, with an error.

## A leader that is stopped

**Found by** the project itself, while it tested the fix for KB360. Writes with `w: 3` held a pool while a follower was paused. In three SIGTERMs of the leader, 72 bulk writes were cut short.

**Cause.** The stop failed the driver's monitor, which empties the pool. Changing only the writes' errors, which was tried first, left all 72.

**Fix.** A stop that finds such a driver's writes in flight keeps answering its monitor, and gives those writes no error of shutdown. It asks for a resend of those that
waited, and stays until none has come for 0.3 s. None was cut short in nine stops.

**Test.** `test_a_leader_that_stops_stays_to_turn_away_the_writes_that_waited`.

**Cost.** Such a stop takes 0.3 to 1 s longer. Every request reads one more flag.

## What remains

The driver does the same whenever else a check-out fails, as when the leader is killed, or is stopped while only reads hold the pool, on every release. The server never hears of the rest of such a write. By reading, closing
a connection that lacks sessions can also provoke it. See `tests/known/test_drivers.py`.

## In a transaction

**Found by** the fault suite. One transfer of `test_transfers_balance_under_overload` committed its debit without its credit.

**Cause.** It began 56 ms after a fault had begun to take the leader down. PyMongo labels a refused connection as overload, and so retries a bulk write in a
transaction too. The record shows four commands sent, not six. Those four are a valid transaction, so no server can tell.

**Nothing on the wire tells.** A relay recorded the first command of a bulk write that was cut short, of a sound one, and of `insert_one`. Apart from the ids of request and session,
all were equal in every byte, in a transaction and outside one. By reading, no reply makes the driver take up the rest. The relay provoked the bug by dropping one new
connection, so it needs no failover. By reading, a member at `--max-connections` does the same.

**Tried, and failed.** For its first moments, a new leader failed this driver's transactions that begin with a write, with `TransientTransactionError`, so that they ran again whole.
Each run killed the leader of three members ten times. 30 threads sent mixed bulk writes in `with_transaction`, with a polling monitor and `maxIdleTimeMS=1`. With default
options, none of 12,641 was cut short even without the change. Another client began five transactions a second with `start_transaction` and no retry.

| The new leader fails | Cut short | Without retry, failed: begun during the failover | Begun at another time | Of a client made after the election |
|---|---|---|---|---|
| Nothing (two runs) | 17, 14 | 1 of 21, 3 of 21 | 0 of 192, 0 of 188 | 0 of 10, 0 of 10 |
| Each session's first, for 0.3 s | 11 | 19 of 21 | 1 of 203 | 0 of 10 |
| Each session's first, for 2 s (two runs) | 7, 6 | 18 of 25, 17 of 22 | 0 of 191, 1 of 194 | 10 of 10, 10 of 10 |
| Every one but a second try, for 0.3 s | 8 | 19 of 21 | 4 of 198 | 7 of 10 |
| Every one but a second try, for 2 s | 0 | 21 of 24 | 44 of 200 | 10 of 10 |

Once per session is too little: the driver takes a session's id from its pool only when it first sends, so it can get one that has already been failed.
Only the last rule ended the loss, and it breaks sound programs that no failover has hit. None covers a connection that fails while the leader stays. So none was kept.

**The test** blamed the server for a write that was never sent. It now sends the credit itself if its own count of commands shows that the driver has not.
That count relies on the default `maxAdaptiveRetries` of 2. An independent, model-run check found the test as strict: it still fails on 0.4.1. The known test has a case for transactions.

## Newer drivers

The known test still fails with PyMongo 4.18.2, the newest that could be installed. By reading, the driver's main line had the same test of `retrying` in December 2026, after 4.20. So no release is recommended for this.

`test_such_a_bulk_write_sends_the_commands_of_a_shorter_one` now keeps the argument checked. After the same crash, the mixed bulk write and one of its insert alone send equal commands, in a transaction and outside one,
apart from session ids and cluster times. The second must succeed, and the first must not. The table above has the price of failing both.
