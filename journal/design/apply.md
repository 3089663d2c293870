# Applying the log on several threads

## The problem

Apply must reach 120,000 writes a second, twice the peak. One thread did about 47,000 on 1 KB invoices with two indexes.

## Serial writing or partitioned writing

Both variants first reduce a batch to one net change for each document, so any split of it is safe and a hot document is read and
indexed once.

| Writes a second, 4 threads, two runs each | Batches of 128 | Batches of 2,048 |
|---|---|---|
| Read and generate keys in parallel, write on one thread (`9d720e8`) | 40,000; 25,000 | 50,000; 37,000 |
| Every thread writes its own part (`184525e`) | 71,000; 66,000 | 112,000; 96,000 |
| The same with a B+ tree memtable (`d7d27da`) | 45,000; 111,000 | 143,000; 162,000 |

The runs alternated on one 8-core virtual machine whose speed drifted by up to 2x, with two million invoices. Partitioning won
because inserting into the memtable was over half of the work, and the serial variant leaves all of that on one thread. It costs
about 15% more CPU. A batch of fewer than 400 changes stays on the calling thread.

## A flush in the middle of a batch

Partitioned writes are not atomic, and RocksDB flushes whenever a memtable fills. The design answered with idempotent replay and a
high-water mark for reads. That is harder than it sounds: replay over a newer document diffs index entries against the wrong old
version, and job steps that are ordered with apply must be right on a torn state too.

The store instead gives RocksDB memtables that never fill, and flushes them itself between steps. Every state on disk is then an
exact log position, so there is no replay to make idempotent and no mark. Each other way for RocksDB to flush is closed: error
recovery, shutdown, checkpoints, blocking ingests, and range compactions over a memtable. As a guard, a partitioned step first
writes a flag that its last write clears, and a store found with the flag is refused. No crash test has found it.

The same rule makes `unordered_write` safe, since snapshots too are taken only between steps.

## Wrong guesses

- **Barriers are rare.** Six jobs at once each sealed a tiny memtable, and on 2-core machines RocksDB stalled writes over a thousand
  times in seven minutes. Barriers now share one flush at a time (`71c8855`).
- **Unchanged entries need no side record.** In format 2 a document can move from ahead of a scan to behind it. Its entries in a
  format 1 copy do not change, so neither the scan nor the buffer would have them. A move now buffers all of its entries.

## Inserting in groups

The memtable's tree was a quarter of apply, mostly in waits for memory. Sixteen entries now descend together, a level at a time. Side by side, the tree's share of the samples
fell by a quarter, but apply as a whole took 7.6 µs a write before and after, in one noisy run. The rest is flat: each document is copied into a batch, a memtable and
the cache of values, and each write has a session record. The roofline of 1.6 µs would need those three to share one copy, which RocksDB's interface does not allow.
