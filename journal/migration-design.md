# Migrating a set in one turn's time

## The problem

In 0.3.1 a minority migrated at a time, with the leader last, so five members took three turns. Ten million invoices took 334 s under traffic on
five machines, where one idle member of 4 cores needs about 50. On capped disks the set took 958 s, and each member about 310. The turns were
there to protect requests, and the scheduler now does that on every member.

## Two designs

| | Design | Commit |
|---|---|---|
| A | Every member sorts its own copy, all at once | `649d78a` |
| B | One follower, the donor, sorts. The others receive its finished tables and column files, and build only their secondary indexes | `7efcde3`, removed in `d4993b1` |

In B both sides used key prefixes derived from the job's id. A receiver buffered every change from the start, took a table only if the donor had read
it later than that, and applied the donor's position before it ingested. Without its donor it sorted the rest alone.

Both ran at the same time on like machines, built from the changes that became `2da6408`. The [manual](../docs/migration-speed.md) has the commands. Each figure is one run.

| | A | B |
|---|---|---|
| 1 million invoices, cached, 21,000 operations a second | 15 s | 39 s |
| 10 million, likewise | 70 s | 262 s. The donor was done after 43 |
| Its processor time for each document, less the traffic's | 98 µs | 74 µs |
| Its longest write pause; largest side buffer | 38 ms; 387,000 | 76 ms; 1,729,000 |
| Its peak disk | 2.22x | **2.67x** |
| 10 million, disks capped at 64 MiB/s | 334 s | Stopped after 465 s. The donor was comparing its copies, and the others had yet to build their index |

**A stays.** B saves a quarter of the processor time, which is idle time anyway, and loses on everything else:

- The donor sends the collection four times. These machines' tunnels carried about 130 MB/s, and a receiver asked for 1 MiB at a time, so a better
  network and several requests in flight would close much of the gap. But B can never be faster than its donor, which does all of A's work and sends too.
  At 2 TB that is 6 TB through the link that also carries the log.
- A receiver may skip no change and merge none, so its side buffer was four times as large, all of it drained through apply. That broke the peak.
- On capped disks the donor reads its new tables back, against the same cap as its merge.

B could win where the leader has almost no idle time and the network is fast. That was not measured. Its processor time under traffic is rough, since the
traffic's own cost drifted between the periods compared.

## The cost of a document

The target was 25 µs for five members. For A that is 5 each, and its floor is above that. A profile of one member at `d6927a5`, over 700,000 invoices on a
busy machine, in µs:

| Compressing tables | Compressing runs | Decompressing | Columns | Copying | Kernel | The rest |
|--:|--:|--:|--:|--:|--:|--:|
| 2.3 | 2.0 | 0.8 | 1.3 | 0.5 | 5.3 | 3 |

Tables, one decompression and columns come to 4 µs before a byte is sorted or written. The kernel's share is page faults, creating files, copying and
freeing. Direct I/O for runs would remove some of it, and was not built.

Runs were then varied alone, on one idle member of 4 cores and 3 million invoices, in eight runs each:

| Runs | Size, of raw | µs a document | Peak disk |
|---|--:|--:|--:|
| LZ4, as before | 0.65 | 14.7 | 2.09x to 2.20x |
| LZ4 with acceleration 8 (`414b71c`, kept) | 0.72 | 13.4 | 2.11x to 2.21x |
| Not compressed, so a document is compressed once | 1 | 12.0 | 2.39x to 2.47x |

Uncompressed runs leave no room under 2.5x for a side buffer, and data that compresses better than invoices would pass it by far. Acceleration 16 and 32
gave sizes of 0.81 and 0.91 for another 0.3 and 0.7 µs.

On a capped disk the trade is the other way: a member wrote at the cap and used 0.7 of its 2 cores. There runs use zstd (`c50cc10`), which makes them
0.46 of their raw size for about 4 µs more.

## The digest

With all members at once, a fault in the migration would reach every copy. So each compares its two copies before it switches.

| Option | Outcome |
|---|---|
| Read both copies at one snapshot | Built first. It took a tenth of the processor time, and it doubles what a capped disk must read |
| Sum what the scan reads and what the merge writes | Rejected on paper. It costs nothing and survives a crash, but misses a change that the side buffer lost |
| Have apply keep a running sum | Rejected on paper. Followers would have to read each old document, which the log's entries spare them |
| The first, reading a 32-bit checksum of each document from the column files | Kept. A few seconds for 10 million invoices |

No snapshot outlives a crash, so the comparison begins again after one. At 2 TB that is minutes, and more than the 10 s that other phases lose.

## Hot data

The cache of values is keyed by copy, so a switch emptied it in effect. Keying it by collection and `_id` would have touched every read and write.
Instead the documents that were read lately are offered under their new keys before the switch, and the rest after it. The cache already refuses a value
whose key was written since the offering snapshot, so this needs no lock.
