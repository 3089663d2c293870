# Ordering concurrent writes

## The problem

The store holds only committed state, and a commit takes a network round and a sync. If a write read only the store, a hot
document would take one update per round, about 1,000 a second. Evaluating every write on one thread would put cold reads on
the serial path.

## Options

| Option | Outcome |
|---|---|
| Lock each document until its entry is applied | Rejected on paper: one update per commit round per document, and a filter still needs predicate locks |
| Evaluate on one thread over an overlay | Rejected on paper: one cache miss stalls every writer |
| Evaluate in parallel over a snapshot plus an overlay, and validate at one sequencer | Built |

Documents, claims on unique keys and session records are slots of one overlay. An evaluator remembers the position of each slot
that it read, and the sequencer has one test for all three.

## Decisions within it

- **Phantoms are checked too.** Validating only the documents read lets two upserts with the same filter both insert, and lets a
  sorted `findAndModify` miss a better document. A statement with a filter also shows the sequencer the few entries logged since
  it last looked.
- **Giving up a unique key leaves no record.** The first sketch logged releases, which is wrong between `Enforce` and the verdict,
  when a key may have several holders. Now a claim looks afresh at every document that had the key in the snapshot and at the last
  to claim it since.
- **A long statement wins in the end.** After three lost rounds it locks its collection while it catches up and submits. Otherwise one
  hot document among its matches starves it. It first held the sequencer itself, which stopped every collection and every network thread.
- **The overlay is bounded** at 128 MiB. Pinning without limit would cost 60 MB a second at peak.
- **A large change is logged ahead in pieces**, which has [its own page](large-requests.md).
- **A change of definition holds that collection's writes for one commit round.** The alternative, a second catalog at the end of
  the log, needs the overlay's unique keys recomputed at `Enforce`.
- **A retryable statement always logs its result**, even when it changes nothing. The record of statement 0 then always carries the
  session's newest number, and no separate record per session is needed.
- **Session records expire by log position and a monotonic clock.** With wall time in the record, a clock jumping forward would
  expire a live one and a retry would run twice.
- **During a hand-over, writes wait.** A driver retries once. Refusing at once spends that retry on a member that still says it is
  primary.

## Missing no match

Release 0.3.1 stopped looking at others' writes once the overlay was outrun, or once the filter took too long for the sequencer. With
exactly one of two documents open at every instant, an `updateMany` with a slow `$regex` matched none in 17 of 40 tries.

To miss nothing, the filter must see the last version of every document written during the statement. The options differ in when.

| Option | Outcome |
|---|---|
| Lock the collection for the whole statement | Rejected on paper: a scan of 2 TB would stop writes for hours |
| Start again when outrun | Rejected on paper: at peak the overlay holds two seconds, so a longer scan never ends |
| Remember the changed keys, and look at them after the scan | Rejected on paper: 200 million keys an hour at peak |
| Give the statement a feed of its collection's entries, and follow it on a second thread during the scan | Built |

A plan can run for minutes without returning a document, so its own thread cannot follow the feed. A hook in the operation's ticks was
rejected because it would enter the regular expression engine from within itself. If writes come faster than the filter runs, no design
can both finish and let them all in, so the feed holds them back once it has 50 ms of work. The statement recalls 65,536 changed keys, and
then rereads planned documents at a newer snapshot instead.

A wrong guess: that only `updateMany` needed the lock. An `updateOne` with a costly filter lost to a hot document for 133 s in a test that
now takes 2.

The atomic size rose from 16 to 192 MiB. The leader holds a change three times (matches, overlay and layer), so large selections take
turns. That looked like enough on paper. Four statements at once, over 185,000 documents of 1 KB, said otherwise:

| | The leader's peak, MiB |
|---|--:|
| Taking turns (524b90c) | 3,870 |
| Freed pages are given back (c7bf137). They were the first suspect, and the smaller cause | 3,564 |
| A statement waits for its turn with no selection (1ebffae). The waiting ones had followed the feed, and each grew to full size | 2,442 |

Pieces no longer wait for every member to say that it reads them: a dead member says nothing, and every release that can share a set
with this one reads them.
