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

Both ran at the same time on like machines, built from the changes that became `2da6408`. [The runs below](#release-040-beside-031) have the commands. Each figure is one run.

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

### Resuming it

No snapshot of RocksDB's outlives a crash, so in 0.4.0 the comparison began again after one, which at 2 TB is minutes. A checkpoint of the sums is not enough. The
copies are in different orders, so no range of one matches a range of the other, and a document that changes between two snapshots is counted in two versions.

| Option | Outcome |
|---|---|
| Have apply correct the sums for each change in a finished range | On paper. It puts a read of the old document, and a record in each step, on the write path |
| Sort the new copy's checksums by `_id`, compare range by range, and look up each mismatch | On paper. It holds no snapshot, but adds a sort, and two point reads for every write during the comparison |
| Recreate RocksDB's snapshot from its sequence number after the restart | The versions are still on disk, but only a private field could say so |
| Hard links to the tables and column files of one flushed state, with the sums beside them | Kept (`65352c3`). It costs one barrier, and the same disk space as the snapshot did |

The tables are released when the sums are complete, since the turn to switch can be long in coming. At first a pause released them too, since compactions would let them grow
to a third and a fourth copy, and the comparison began again. A migration that ran only in short windows could then never end. Since `0253e10` a pause keeps them until
a tenth of their bytes have no other link. Two targets can share a table, as from one cluster field to another, which the first version missed.

## A build that is paused through a switch

It begins again, and that stays. Each index entry ends in its document's key, which the switch changes. Converting the runs would need a lookup for each entry,
and scanning the new copy's columns costs less: about 0.3 µs a document, or 3% of the migration. Making the switch wait would let a paused job hold up another.
No promise is broken: the limit of 10 s is on what a crash loses, and the manual states this case.

## Hot data

The cache of values is keyed by copy, so a switch emptied it in effect. Keying it by collection and `_id` would have touched every read and write.
Instead the documents that were read lately are offered under their new keys before the switch, and the rest after it. The cache already refuses a value
whose key was written since the offering snapshot, so this needs no lock.

Format 2 caches a second, small item for each document. With 10 million invoices the cache had about one slot for each, so those items pushed out half of the documents. A follower
read 1.3 MB/s from its files before the switch, and 9 after. Since `b2e613c` a cache that is over half full gets that item only for documents that were read lately.

## Release 0.4.0 beside 0.3.1

### Five machines

Each member has an AMD EPYC virtual machine of 8 cores and 32 GiB, with default settings, and the generator has a sixth. Hosts are shared,
their speeds differ by up to 2x, and traffic goes through tunnels that use the machines' cores. The two releases ran on different machines.

```sh
underway bench --uri URI --documents 10000000 --reuse --balance --rate 21000 --sessions 1024 --threads 2 \
    --warm-up 20 --seconds 35 --job migrate --after 20
```

Each cell of p99 has ms before the migration, during it, and in the 20 s of clean-up after it.

| | Seconds | Read p99 | Write p99 | Longest write pause, ms | Side buffer, records |
|---|--:|---|---|--:|--:|
| 0.3.1, to format 2 | 334 | 10.8; 14.5; 13.2 | 16.0; 17.2; 16.6 | 115 | 1,081,000 |
| `414b71c`, to format 2 | 51 | 11.3; 12.3; 9.6 | 16.3; 17.9; 13.4 | 24 | 290,000 |
| `2da6408`, to format 2 | 70 | 11.6; 10.8; 10.8 | 13.1; 15.9; 12.5 | 38 | 387,000 |
| `2da6408`, to format 1 | 69 | 11.5; 13.7; 8.4 | 18.7; 17.7; 9.7 | 38 | 311,000 |
| 0.3.1, 1 million | 30 | 8.6; 7.0; 7.0 | 11.6; 11.1; 12.5 | 33 | 111,000 |
| `2da6408`, 1 million | 15 | 15.2; 23.0; 20.0 | 15.7; 18.4; 16.6 | 20 | 74,000 |

The earlier commit compressed its runs more slowly. At 1 million its read p99 rose 1.51x. In the run of 51 s the followers switched after 39 to 44 s.

### With fewer cores

Each of these is one run of `985544d`, and **misses the targets**.

| | Seconds | |
|---|---|---|
| Five machines of 4 cores, 3 million invoices, 60,000 operations a second | 36 to 47 on the followers, and 110 on the leader | The leader buffered 1.5 million records. The run was cut short in its audit, so it has no p99 |
| Five members and the generator sharing 8 cores, 1.5 million invoices, 12,000 a second | 44 | Read p99 rose from 1.1 ms to 664, and write p99 from 3.3 to 99. Writes paused for 71 ms |

The run on one machine is `tools/peak.py migrate --rate 60000 --cores 4 --documents 3000000 --seconds 10`, on 32 cores and one disk. The followers switched after 30 s.
Read p99 went from 0.8 to 2.6 ms, and write p99 from 3.1 to 29.

### Processor time

One idle member of 4 cores migrated 3 million invoices both ways, on two of those machines. A document cost it 13.4 µs (11.9 to 14.9 in eight
runs), against 14.5 for 0.3.1 (12.5 to 16.4 in four). The time now includes writing the
column files and comparing the copies. Under the traffic above a document cost each member 14 to 16 µs.

Compressing the new tables alone takes half of the 5 µs that the target leaves a member. Sorting on one member and sending its tables to the others
costs less, but took four times as long. `tools/migration_cost.py` measures a whole idle set.

### Capped disks

Each member has 2 cores, 8 GiB and a disk capped at 64 MiB/s each way, and holds 10 million invoices. The *bound* is the time in which one member can
write its runs and its new copy: 220 s.

```sh
underway bench --uri URI --documents 10000000 --reuse --balance --rate 600 --threads 1 --sessions 128 \
    --warm-up 20 --seconds 40 --job migrate --after 20
```

| | Seconds: the set; each member | Read p99 | Write p99 | Longest write pause, ms: before; during |
|---|---|---|---|---|
| 0.3.1 | 958; 293 to 358 | 13.8; 20.0; 9.5 | 13.1; 13.4; 12.7 | 58; 103 |
| `2da6408` | 334; 299 to 334 | 31.2; 25.1; 7.5 | 38.4; 30.0; 10.2 | 62; 74 |

Runs on a capped disk have since been compressed harder, which [the final runs](../runs/migration-final-runs.md#capped-disks) measure.
