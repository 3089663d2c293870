# Keeping large requests out of the way

## The problem

A mix of 15 MB writes, 15 MB reads and scans raised the p99 of small requests fivefold, and nobody knew which part did it.
`tools/large_requests.py` sends one kind at a time. On three machines at `1518e7d`, a small write's p99 of 6 ms became 200 to 520 ms
beside each kind of large write, and 10 to 23 ms beside large reads. [The last section](#measured) has the table. So
the cause was the log: an entry is sent, synced and applied whole, and a batch could put 64 MiB of entries ahead of a small write.

## Options for one large atomic change

| Option | Outcome |
|---|---|
| Lower the size up to which a statement is atomic | Rejected: it weakens a guarantee, and does nothing for one huge document |
| Send the payload beside the log, and log its hash | Rejected on paper: elections, retention and copies would each need a second store |
| Log pieces, and apply them all at the commit | Rejected on paper: it removes the send and the sync, but 100,000 deletes still hold apply |
| Log pieces, prepare each on arrival, and show the result through a layer | Built (70e37db) |

Pieces are ordinary data entries, so consensus and the log did not change, and the simulator has nothing new to run. The store keeps
them, so restarts and copies needed nothing new either. The price is that a large change is written to the memtables twice.

## Decisions within it

- **Withdraw, do not lock.** Locking the matches while they ship would hold small writes to them for a second. Instead the leader
  evaluates a changed document again. After three passes the rest goes in the commit, which bounds the work on hot documents.
- **The layer holds the new state, not the old.** Writing the change early and masking it with old values needs the same merge in every
  cursor, and also an undo after a crash.
- **No flush while a layer settles.** A durable layer would need a record of which items later writes have replaced. Instead a barrier
  helps to settle, and a layer that holds back a whole flush's worth of other writes settles at once.
- **The leader's overlay does not index a shipped change.** It searches the change's own table, so the commit holds the sequencer no
  longer than a small write does.
- **The pace follows the quickest round trip.** A window that followed the current one would grow with its own queue on a slow disk.
- **Courtesy, not priority.** Long work yields its core. It takes the sequencer's lock and the store's, so at a low priority it could
  hold up the very requests that it should let pass.

## What failed, and wrong guesses

- **Copying 15 MB was not the 5 ms that we guessed.** Timing each step by its thread's CPU clock showed the step that settled a huge
  document at 60 to 70 ms, and slices of network reads at 7 ms. On these virtual machines the first touch of a huge page costs 7 ms, and
  of 256 KiB in small pages 0.2 ms. The value is now written outside any step, and large buffers ask for small pages (c25bba6).
- **Half the pace gained nothing.** With entries of 32 KiB and three times the pause in settling, one run gave p99s of 12, 18, 9 and
  19 ms for small writes beside the four large ones, against 10, 17, 11 and 19, and the large ones took up to 80% longer.
- **The first series began its large requests too early.** The generator connects after its start time, so the first of three could
  fall before the measured seconds. The comparison of paces above comes from that series. The tool now waits for traffic, and the table
  in the docs was measured again.
- **A test missed a planted bug.** Three were planted in the leader. Leaving out the commit's withdrawals passed, since the field that
  the small writes changed was not indexed. Now it is, and the test fails.

## How it is checked

The random log of the store's tests now ships changes in pieces, with withdrawals and abandoned attempts. So the tests of power cuts,
failed writes and copies in every phase of a job all meet them. `pieces_test.cc` compares snapshots at every stage of settling with a
model. `test_large_writes.py` kills leaders while pieces are being logged. By hand, a set with one member at `1518e7d` logged each change whole, whether
that member was up or down, and began to use pieces once it was upgraded.

## Not built

Pacing of large replies. A layer that outlives a change of layout, so that a large write during a job's scan is prepared ahead too.

## When small writes still wait

One change is in pieces at a time, and others wait their turn. A large write still holds up small ones in these cases:

| Case | What happens |
|---|---|
| 64 large writes are waiting, and this one weighs under 16 MiB | It is one entry |
| A huge document is changed by others twice while its pieces are on their way | It is one entry |
| The member restarted, or a job on the collection moved on, since the first piece | That member prepares it all at the commit |
| The last layer has not settled, or cursors keep 512 MiB of earlier ones | That layer, or this one, settles in one step |

Writes to the collection of a statement with a filter wait in three cases, and fail retryably after 10 s:

| Case | Writes wait |
|---|---|
| They come faster than the filter can run on them, as with a slow `$regex` | About 50 ms at a time, so that they keep to the filter's speed |
| They have changed its result three times just before its commit | While it catches up, checks its unique keys and commits |
| They rewrite its documents about as fast as it logs them | While it logs those again, at full speed |

One statement at a time holds more than 16 MiB of changes, and further ones wait their turn. With the cache of a 4 GiB member, a series of
statements of the full atomic size took the leader to 2.4 GiB and followers to 1.5.

## Measured

Three members on separate virtual machines of 2 cores and 8 GB, with a round trip of about 2 ms and 200,000 invoices. The clients share
a follower's machine, which adds to every figure.

Underway is at `bdd6b0c`. The *baseline* is `1518e7d`, which logs each change whole and refuses nothing for delay.

```sh
build/python/bin/python tools/large_requests.py --uri URI --documents 200000 --rate 3000 --seconds 9
```

It sends 3,000 small requests a second, and one large request every 3 s. The table gives the p99 of the small ones in ms: the
median of three alternating runs, then their range.

| Large request | Small writes: baseline | Underway | Small reads: baseline | Underway | The large one, s: baseline, Underway |
|---|---|---|---|---|---|
| None | 6.3 (5.0-7.2) | 4.9 (4.8-6.0) | 2.5 (2.2-3.2) | 2.4 (2.1-2.9) | |
| Replace a 15 MB document | 414 (283-442) | 11 (7.4-12) | 28 (17-33) | 3.7 (3.3-4.4) | 0.9, 0.8 |
| `insertMany` of 100,000 | 199 (101-207) | 17 (12-17) | 91 (83-95) | 10 (8.3-11) | 1.7, 3.2 |
| `updateMany` of 30,000, atomic | 430 (225-455) | 8.8 (7.7-10) | 22 (15-52) | 4.2 (3.7-5.6) | 0.6, 0.7 |
| `deleteMany` of 100,000, atomic | 516 (201-623) | 11 (11-16) | 80 (73-84) | 7.9 (4.5-9.7) | 0.8, 1.3 |
| Find the 15 MB document | 15 (12-15) | 13 (9.2-14) | 9.1 (9.0-11) | 9.1 (2.8-10) | 0.3, 0.3 |
| Find 100,000 invoices | 23 (16-26) | 18 (17-24) | 18 (13-19) | 13 (10-22) | 2.4, 2.5 |
| Total every firm's invoices | 10 (6.5-19) | 6.7 (6.1-8.0) | 3.2 (3.0-5.6) | 3.1 (2.7-3.9) | 0.4, 0.3 |

Beside a large write, p99 is two to four times normal. Beside a large reply it is up to five times normal, as in the baseline: replies
share the link and two cores with the log, and nothing paces them.
