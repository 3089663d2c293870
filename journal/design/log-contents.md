# What a log entry carries

## The problem

At first an entry held the whole new document, and every member read the old one to find the index keys to delete. The leader has that
document cached, since it has just evaluated the write. A follower often has not. In write-only traffic on five machines, apply took
1.3 cores on the leader and 2.1 to 2.9 on the followers, of which 29% was that read. On a disk, it is a seek for every write.

## Four forms

`0e9e5c2` logs in each form for 20 s in turn, so one run alternates them three times. Five 8-core virtual machines, ten million
invoices, 43,000 to 50,000 writes and about 250,000 reads a second. Half of the writes update four small fields, and a quarter delete.
The figures are one follower's.

| An update holds | A delete holds | Apply, cores | Received, MB/s | The leader's tunnel, cores |
|---|---|---|---|---|
| The document | `_id` | 1.35; 1.01; 1.03 | 42; 38; 39 | 0.88; 0.86; 0.86 |
| **The document and its old key fields** | **Old key fields** | **0.55; 0.49; 0.54** | 42; 35; 38 | 0.86; 0.84; 0.86 |
| A patch | `_id` | 1.23; 1.01; 1.11 | 20; 17; 18 | 0.83; 0.80; 0.82 |
| A patch | Old key fields | 0.94; 0.83; 0.93 | 19; 18; 19 | 0.84; 0.82; 0.83 |

A patch is a list of byte splices with the result's checksum. It needs the old document, so it and carried keys exclude each other.

## The choice

Whole documents with old key fields (`4d14efc`). They halve a follower's apply, and apply then reads nothing, so a cold follower cannot
fall behind a warm leader. Patches halve the bytes, but the guess that bytes limited the leader was wrong: its network cost follows
packets. Patches would win where bandwidth is scarce, or for small changes to large documents. [Those now use them](#large-documents).

The entry carries fields rather than encoded keys, so the log stays free of any storage format. A member still reads the old document:

- while it has a copy clustered by a field that the collection's definition no longer names;
- if the fields exceed 1 KiB, or the statement changes many documents, whose entry may be full;
- while any member's binary may be too old to read them. Members tell one another the newest entry version that they know.

The price is a check: apply no longer notices that a store lacks the document being changed. `validate` and `verify` still do.
A three-member set was upgraded from `first-version` one member at a time under writes, with the new binary leading, and stayed valid.

## Large documents

`$set` of one field in a document of 540 KB took three times as long as on MongoDB. The profile did not put that down to the log's
bytes alone. Past 512 KiB a change goes ahead in pieces, so it was evaluated on two pools, logged in three entries or more, and settled
from a layer. The largest single function, at 14%, was the check of nesting depth.

| Design | Commit | 540 KB | Small writes' p99 beside 4.6 MB; 14 MB |
|---|---|---|---|
| The whole document, in pieces | `2d92c44` | 0.30x MongoDB's speed | 3-6 ms; 14-16 ms |
| A patch at any size, and only changed fields checked for depth | `0d33301`, `5a921f8` | 0.56x to 1.6x; median 1.4x | 12 ms; 104 ms |
| The same, but pieces past 2 MiB while small requests arrive | `528f97d` | The same code runs | 5 ms; 11 ms |

The speeds are from four runs of `tools/compare.py`, in which MongoDB took 0.7 to 2.1 ms and Underway 1.0 to 1.3. The last column is
from single runs of 4 s on a busy machine. The two commits of the second row were not timed apart on a quiet one.

A patch is made from the two versions' bytes, in blocks of 256, so it serves every kind of update and transactions too. It carries the
result's checksum. Under 64 KiB it is not used, since apply must read the old version.

The store still writes the whole new version, and leader and apply each copy it a few times. Those copies are the floor for this design.
A document of several megabytes is therefore still slower than on MongoDB: 0.6x to 0.9x at 4.6 MB and 0.6x at 14 MB as a patch, and 0.3x at 14 MB
in pieces (single runs, busy machine). Storing patches too, as RocksDB's merge operands, has not been built.
