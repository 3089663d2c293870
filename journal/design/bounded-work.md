# Bounding the work of one document

## Problem

One insert of 1 MB, with an `_id` of 8 KB and 99,000 array elements under four indexes, stalled a set
for 9 s and took 6.5 GB. Each entry repeats the `_id`, but the limits counted only index keys, and
each index apart. Every member had to apply it, and again after each restart.

## The limit

The leader adds up a document's entries over all indexes, each with its document key and 48 bytes,
and refuses past 64 MiB (e8a2819). It does so for every write. Before, it measured only documents of
over 2,560 bytes, though 63 indexes can expand a smaller one to megabytes. Apply's estimate for the
size of a step now grows with the number of indexes too.

While a collection leaves a clustered format, members still keep entries with the old cluster key, which the count left out. It now
takes the longer key of the two formats (`d2cc8b9`). That lasts while the job runs, and for as long as its record does if it committed
without some member. Counting every earlier format for ever would be simpler, but migrating back would then never lift the limit.

## A stored document that is past it

A later index can put a document past the limit, and its delete must still work. Its tombstones are
as large as its entries, and a step cannot be flushed halfway.

| Option | Verdict |
|---|---|
| Drop the member's index and build it again | An hour without the index, on every member at once |
| Remove the entries in steps before the delete | A backup between two steps holds an index that lacks entries, and nothing that would finish it |
| Delete first, and keep the index from queries until it is clean | Exact, but every query scans the collection meanwhile |
| Delete first, record the document, and have cursors hide its entries | Chosen. The record is all that a restart or a backup needs |

Only the last was built. With 1.6 GB of entries in two indexes, the delete took 53 ms, the slowest
other write in the next 25 s took 25 ms, and the member grew by 400 MB (one run, busy machine).

An insert with the same `_id` first made apply remove all that was left, and so did any large write. Having the leader hold such an insert
back would not have helped a slower follower. Now cursors and the remover pass over the entries that the present document has
(`0f1117f`). That waits for set version 5, since a member of 0.4.0 that copied the store would remove them.

Inserts in the log of an earlier release are still applied whole.

## Making keys

Three things were quadratic in a document, or would have become so (9f0518e):

- A sort key encoded a long field again for each element of an array. Each field's encoding and its
  comparison with the least so far are now kept while its value stays.
- A path that names a position was followed again for each element that another path entered. What
  it finds in a large parent is now remembered. A limit on work would have been simpler, but would
  have changed the entries of documents that are already stored.
- Counting equal keys once would have encoded each repeat. A second pass numbers each field's values
  instead. It runs only for documents that were unindexable before, so the usual path is unchanged,
  and the leader knows which writes a member of 0.3.1 could not index.
