# Serving requests in rounds

## The problem

The aim was twice the peak of 0.3.1 on five 4-core members, at half the processor time for each operation.
[The last section](#release-040-beside-031) has the result and the roofline.

`tools/peak.py --threads` on a quiet 32-core machine showed three things about the code of 0.3.1:

- **The leader limits the peak.** With data in memory it used 3.7 of its 4 cores, and its three network threads were full. Most
  sessions were waiting for a write.
- **The profile is flat.** The kernel has about half of the network threads' time. No function of ours has over 5%,
  and those at the top wait for memory that another core wrote last.
- **Light load costs twice as much.** An operation took 49 to 54 µs at the peak and 100 to 114 at 120,000 a second, where nearly every
  request wakes a thread.

So the work went into doing like things together, and into keeping memory on one core.

## The changes

One binary switched between the variants every 3 s under a closed loop of 1,024 sessions, three times round. The table gives thousands of
operations a second for each turn, and the median µs that the leader's and the followers' network threads spent for each of the set's
operations. Each row adds to or takes from *all but groups*. Compactions come and go, so only neighbouring turns compare well.

| Variant | Data in memory | Leader, followers | On disk | Leader, followers |
|---|---|---|---|---|
| Neither rounds nor fewer wake-ups | 337; 397; 328 | 7.2, 26.5 | 319; 247; 252 | 8.0, 30.5 |
| Fewer wake-ups alone (5019048) | 366; 362; 290 | 7.3, 25.7 | 340; 232; 245 | 8.1, 31.4 |
| All but groups: also three passes (98c81b0) | 432; 422; 300 | 6.4, 24.1 | 320; 261; 304 | 7.6, 26.9 |
| With groups (e4ebe12) | 480; 467; 315 | 6.2, 21.8 | 189; 279; 251 | 7.9, 28.4 |
| Apply steps of 128 entries, not 2,048 | 332; 381; 347 | 6.9, 25.2 | 244; 231; 326 | 7.9, 28.2 |
| The leader rests at most 0.2 ms, not 0.75 | 305; 478; 385 | 6.8, 23.9 | 283; 278; 258 | 8.0, 27.4 |
| 16 sockets to a round, not 64 | 317; 421; 358 | 7.0, 25.5 | 231; 311; 345 | 7.5, 26.5 |

- **Three passes** gained most. A loop reads every ready socket, then runs every request, then sends every reply.
- **Fewer wake-ups** gained nothing that shows through the noise. A proposal used to wake the consensus thread while it held the sequencer's
  lock, and the apply thread ran every write's callback. The guess was that this caused the sleeps on that lock. It stays because groups
  need it.
- **The last three rows** were not kept.

Two smaller changes were in every variant, and were not timed alone. BSON is validated without libbson's iterator (eb12d41), which took the
generator's validation from about 6% of its time to 3%. Apply overlaps its misses in the cache of values (0c7544b), which took them from 11%
of apply to 7%. Both shares come from profiles on a busy machine.

## Sequencing one by one, or in groups

| Design | Outcome |
|---|---|
| Each write takes the sequencer's lock (98c81b0) | The leader's requests waited 3.3 ms in their sockets with data in memory, and 2.2 on disk |
| A loop submits its round's writes under one hold (e4ebe12) | 2.0 and 1.2 ms. In memory it was 5% to 11% faster in each turn. On disk one turn met syncs twice as slow, and the others disagree |
| One thread sequences for all, so network threads share no lock | Rejected on paper: it adds a hand-off to every write, on the member that has no core to spare |
| One log entry for a whole group | Rejected on paper: consensus and the log cost by the round and the byte, not by the entry |

Groups stay. Their members cannot see each other's writes, so the second write to a document in one round is evaluated twice.

## What failed

- **The gains of the table did not add up to a higher peak.** Against 0.3.1, on disk and in whole runs, the medians were 345,000 and 337,000 a
  second, with 8% less processor time and a read p99 of 4.7 ms instead of 7.6. The leader then had half a core to spare, and a write still took
  12 ms. Writes probably move through evaluation, sync and apply in one convoy, but that was not shown. Flushes had also grown by a third,
  with column files.
- **Napping for 0.1 ms after a short round**, again. At 120,000 a second an operation took 92 µs with it and 90 without. A timer costs a
  virtual machine as much as the wake-ups that it saves.
- **A build that mixed optimization levels** misled the first profiles. The linker took `std::string`'s functions from the one unoptimized
  library, for RocksDB too.

## Not built

- **Fewer network threads at light load.** With one thread instead of three, followers spent 29 µs instead of 41 on each operation at 120,000 a
  second, but the leader fell behind. It needs connections that move between loops.
- **Session records kept out of the memtable until a flush.** They are two in five of its insertions.

## Release 0.4.0 beside 0.3.1

Five members of 4 cores on one machine, with 2 million invoices and 1,024 sessions in a closed loop. Each run measures 12 s after a fresh
load. The two versions took turns, under the same generator. The aim was twice the peak at half the processor time, and both are **missed**.

| Each run | 0.3.1 | `d36acf1` |
|---|---|---|
| Thousands of operations a second | 282; 343; 337 | 345; 368; 325 |
| Processor time of all members for each, µs | 57; 49; 49 | 44; 46; 45 |
| Read p99 | 8.8; 7.6; 7.6 | 4.6; 5.8; 4.7 |
| Write p99 | 37; 26; 27 | 30; 25; 40 |
| Longest write pause | 34; 11; 9 | 20; 11; 61 |

The peaks' ranges overlap. Of the 45 µs, network threads take about 34, and the log, apply and flushes about 11. A server that does no work
(`network_bench`, three threads, flat out) takes 11 µs for a request the size of a read or a write. So half of 0.3.1's time would leave about
2 µs to parse, plan and read. Runs this short meet little compaction.

Offered 360,000 a second for a minute, with three more cores that all members shared, the set served 338,000. It fell behind, to a read p99 of
2.3 s and a write p99 of 22 s, with no wrong answer or failed request. That was one run, on a busy host. The generator used 8 of its 9 cores.
The disk was not at its limit: it takes 1.8 GB/s from five writers.

```sh
tools/peak.py peak --threads --documents 2000000 --cores 4 --seconds 12
tools/peak.py hold --threads --documents 2000000 --cores 4 --shared-cores 3 --rate 360000 --hold-seconds 60
```
