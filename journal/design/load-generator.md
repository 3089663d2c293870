# Checking every answer at full speed

**Problem.** A benchmark that checks nothing rewards a wrong server. But reads run on followers,
beside writes to the same invoices and through failovers, so there is no single right answer, and
the check must cost little beside the request.

## What an answer is held to

| Option | Why not, or why |
|---|---|
| Record a history, check it afterwards | 216 million operations in a ten-minute run at the target rate. Not built |
| Each thread owns some invoices | "A firm's latest ten" then spans threads, and a missing row cannot be judged. Not built |
| Each thread owns some firms | The largest firm is 10% of the traffic, which caps the threads at ten. Not built |
| **Each process owns some firms; its threads share a ledger with a lock for each firm** | Chosen. Complete for both kinds of read, at 32 bytes an invoice |

The ledger keeps, for each invoice, its last two states and the cluster time by which each is known
to have committed. An answer must show nothing older than its floor and nothing never sent. Updates
use `$inc`, so one that runs twice gives a revision never sent. Underway names each answer's
snapshot, so that is its floor. MongoDB promises an implicit session nothing, and is held to less;
sending it `afterClusterTime` by default would have made it wait, and flattered us.

Not checked: that an answer shows nothing *newer* than its snapshot, and staleness beyond the last
two writes to one invoice, where only the state at the start is required.

Regenerating each 1 KB document to compare it is dear: an average read returns 2.8 of them. The
head instead carries a keyed XXH3 of the body, and only the head is regenerated.

## Cost

On a heavily loaded 32-core machine, over loopback, the generator used 17 to 19 µs of CPU for each
operation at 46,000 to 87,000 a second. A profile at 42,000 put 76% in the kernel, about half of
that in wake-ups and task switches, and about 6 µs in our code and libc. At that cost 360,000 a
second takes six or seven cores; the rate itself has not been tried.

## Wrong guesses

- Pseudo-words and random references looked incompressible enough. At 500 bytes zstd packed them
  3.2x, since field names dominate. Each invoice now has a 32-byte hash.
- The demo first kept its rate limit to the end. Members migrate in turns, so that took minutes; it
  now lifts the limit once the crashes have been shown.

## A beat

A timer and a wake-up for each operation were a large part of the generator's cost. A thread with 10,000 operations a second or more now sends and
receives every 0.2 ms. At 30,000 a second on two threads, in three alternating runs on a busy machine, an operation went from 22.0-23.4 µs to
17.0-17.4, and the median read from 0.12-0.21 ms to 0.38-0.50. The report shows the generator's own delay, so that it can be told from the set's.

Replies are still validated before they are compared. Without that, a malformed reply could crash the program that is meant to report it.
