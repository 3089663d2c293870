# Members share a scan

**This is a design. None of it is built.** A prototype with a shared folder for a network took a build without a column from 70 s to 23.

## The problem

Every member reads the same documents and sorts the same entries. That is cheap from columns, and dear in two cases:

- **No column.** Each member reads its whole collection, 1.5 hours at 2 TB, to keep about 30 bytes of each document.
- **One slow member.** At full size the last member took up to nine times as long as the median one. An index is live only once the leader has
  it, and the leader has the fewest spare cores.

Since [every short field has a column](column-files.md#every-short-field), the first case is left to prose, long values and text indexes. So the
second now matters more. From columns the scan is about 60% of a build's processor time, and the merge cannot be shared, since it meets the member's
own side buffer. Taking runs therefore saves a slow member at most 60%, less the 13 to 28 bytes of each entry that it must receive and write.
Without a column it saves over 90%.

## The rule

A run is a set of entries, and the range of document keys that they came from. Give it two log positions: `first` and `last`, between which
lies every state of a document that it read. A scan of table files reads no state older than the last barrier, and none newer than what is applied.

A member may take a run for a range R if all of these hold:

1. **It has buffered every write to R after `first`.** A document that has not changed since then has the right entries in the run. One that has changed
   has a side record that deletes each entry of the state that the run read, since that state's successor was buffered too.
2. **It has applied `last`, and a barrier has made that durable, before a checkpoint names the run.** Otherwise it could merge entries from its own future,
   crash, and finish with the leader of another term before their side records exist. All of those positions are committed, so they will come.
3. **The job, the history id, the storage format, the targets by slot and their key versions are the giver's.** Document keys differ between formats.
4. **R is within its `scan_left`.** A run is taken whole or not at all, and only its sources leave `scan_left`.

The first condition is what the *mark* breaks: a member buffers nothing past its mark, and raises it as it scans. So each member records the position at
which each stage began to be buffered, which is at most eight numbers in its checkpoint. A member that expects to take runs raises its mark to the end at once.
A member that began the job late has a later position than any run, and scans alone.

## Who scans what

The decision is a pure state machine on each member, with no coordinator and nothing in the log. Its inputs are its own `scan_left`, the time, and what
the others last said on the connection that already carries progress: their `scan_left`, and the runs that they offer.

| State | It does |
|---|---|
| From columns, keeping pace | Scans alone, as today, and offers its runs |
| From columns, under half the median's progress after a round | Takes offered runs from the end of its `scan_left`, while its workers go on from the start |
| Whole documents | The voters other than the leader cut the keys into equal shares, by the split points of the lowest-numbered one. Each scans its own first, and takes the others' |
| A share's owner is silent for 10 s, or has half the taker's own speed | Scans that share itself, from the far end |

Nobody ever waits while it has anything left that it could scan, so the worst case is today's. Transfers are pulled a segment at a time, as for a copy,
under the job's share of the disk.

A giver frees runs as its merge passes them, and holds short builds' runs only in memory. It keeps offering a run only while that is whole, and
delays no merge for a taker. For whole documents it keeps its own share's runs until every taker has them or 60 s pass, which costs a quarter of the runs' space.

## What a run carries

- Multikey marks and unindexable documents are entries of the run already, in their own sections.
- A limit that a document breaks aborts the job through the giver's vote, as today. The taker needs no copy of that error.
- Each block's checksum is seeded with the segment's id, so the file is checked as it is read, with no new format. A damaged one is lost like a
  local run, and its sources go back to the taker's own scan.

## Trusting another member

One member's wrong scan would now reach every copy of the index. So the taker checks both ways, at one of its own snapshots, as
[the sample](building-from-columns.md#the-sample) does: some entries of the run against their documents, and some of its documents in R against the run.
A difference counts only if the side buffer has no record for that entry. After one, it takes nothing more from that member, and scans again what it took.

## Tests

The simulator runs the state machine with members that stop, lag and restart, over a model of documents, side buffers and positions. It asserts that
every finished index equals its documents, and that every member finishes while all others are silent. Dropping either of the first two conditions must
make it fail. One real test kills a giver and a taker during a transfer.

## Order of work

1. Positions in runs and stages, in the checkpoint. It needs a new set version.
2. The state machine and its simulation.
3. Offers and transfers.
4. Shares for whole documents.
