# Keeping large requests out of the way

## The problem

A mix of 15 MB writes, 15 MB reads and scans raised the p99 of small requests fivefold, and nobody knew which part did it.
`tools/large_requests.py` sends one kind at a time. On three machines at `1518e7d`, a small write's p99 of 6 ms became 200 to 520 ms
beside each kind of large write, and 10 to 23 ms beside large reads. [The docs](../docs/large-requests.md#measured) have the table. So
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
model. `test_large_writes.py` kills leaders in mid-shipment. By hand, a set with one member at `1518e7d` logged each change whole, whether
that member was up or down, and began to use pieces once it was upgraded.

## Not built

Pacing of large replies. A layer that outlives a change of layout, so that a large write during a job's scan is prepared ahead too.
