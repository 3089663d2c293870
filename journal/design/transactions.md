# Transactions

## Reading one's own writes

The choice was between merging the writes into each plan, and giving plans a snapshot that already holds them. Every plan, `$lookup`, `count`
and the column scan would need the merge. The store already had a *layer*, a sorted set of entries above RocksDB, for large writes. So a
`store::Branch` runs the transaction's changes through the same `Batch` that apply uses, into a private layer, and the query code did not change.
The layer is changed in place unless a cursor still reads it, so a statement costs what it changes. A branch leaves out targets that a job is
still making, so nothing uncommitted can reach a side buffer.

## The commit

It compares each written document at the end of the log with the snapshot's bytes. That needs no history in the overlay, so a transaction can be
older than anything the overlay holds. A document that was changed and changed back counts as unchanged, which no read can tell from a transaction
that began later. The keys are made again at the commit, under the definitions in force then.

## Hot counters

Locks only order the rivals; the commit's check is what makes answers right. So a lock can be dropped or taken from a silent client at any time.

| Option | Why or why not |
|---|---|
| Fail at once, as MongoDB does | Every rival but one backs off and starts again, and the unlucky ones wait longest. MongoDB's figures show this |
| Wait, then fail because the document has changed | The queue only delays the aborts. Not built alone |
| Wait, then move the snapshot forward | Built. Right only if no earlier reply depended on anything but documents that the transaction holds |
| For the rest: fail, and keep the session's place for its next try | Built. A transaction that reads first takes two tries |

A client that uses two sessions on one thread would wait for itself, so a wait on one holder ends after 0.5 s.

## Snapshot sessions

A session's second read can go to another member, which applies entries in batches and so has no snapshot at the first member's position. Keeping
one at every position would undo batching. A logged marker gives all members the same one, at the cost of a round through the leader for the first
read.

## Does the checker see a bug?

The planted bug left out both comparisons with the snapshot, so that updates were lost. The first workload passed with it: each receipt was stored
under its number, and that key alone made any two concurrent transfers conflict. With the number as an ordinary field, the same bug gave a gap and
459 snapshots that did not add up in 45 s.

## Speed on 0.4.0

```sh
make && cmake --build build --target transaction_bench && build/python/bin/python tools/compare_transactions.py --seconds 8
```

Each transaction takes its firm's next number, and inserts an invoice of 1 KB and two ledger lines. There are 64 sessions and 9,000 firms, of
which the busiest has a tenth of the invoices. Five members of 4 cores share a 32-core AMD EPYC virtual machine. The systems ran in turn, and each
run's totals were checked.

| Three runs | Commits a second | p50, ms | p99, ms | Tries for each |
|---|---|---|---|---|
| MongoDB 7.0.34 | 1,101; 1,219; 1,268 | 17-20 | 860-901 | 1.6-1.7 |
| Underway (`9991492`) | 4,010; 4,769; 4,929 | 1.9-2.4 | 124-160 | 1.0 |

Requests outside transactions did not slow down. The peak of the usual traffic was 309,000 to 323,000 operations a second just before
transactions were added, and 316,000 to 358,000 just after, in three alternating runs each.
