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
- **A large statement wins in the end.** After three lost rounds a multi-document statement holds the sequencer while it catches up
  and submits. Otherwise one hot document among its matches starves it.
- **The overlay is bounded** at 128 MiB. A scan that outlasts that rechecks its matches at a newer snapshot and can miss documents
  that began to match in between. Pinning without limit would cost 60 MB a second at peak.
- **A large change is logged ahead in pieces**, which has [its own page](large-requests.md).
- **A change of definition holds that collection's writes for one commit round.** The alternative, a second catalog at the end of
  the log, needs the overlay's unique keys recomputed at `Enforce`.
- **A retryable statement always logs its result**, even when it changes nothing. The record of statement 0 then always carries the
  session's newest number, and no separate record per session is needed.
- **Session records expire by log position and a monotonic clock.** With wall time in the record, a clock jumping forward would
  expire a live one and a retry would run twice.
- **During a hand-over, writes wait.** A driver retries once. Refusing at once spends that retry on a member that still says it is
  primary.
