# Placing threads on cores, and a faster compressor for upkeep

## The problem

At a high rate the leader's network threads waited for half a core while the member had time to spare. And LZ4's search was the largest part of
a flush.

## The two changes

- **The compressor.** Flushes and compactions compress blocks of documents by their fields, as migrations do (`engine/upkeep_compressor.cc`).
- **Placement.** While a member keeps its cores busy and nothing else does, each network thread has a core, consensus, the log and apply share the
  rest, and RocksDB's threads run in the idle class. One of those that gets under a quarter of a core leaves that class for 250 ms (`runtime/placement.cc`).

## Measured

Five members of 4 cores on a 32-core EPYC, with data in memory. The three builds took turns, and each cell has its three runs. Every answer and
audit was right. The first unchanged run was the machine's first, and the first run with placement lost 0.5 to 1.1 cores to the hypervisor.

```sh
build/python/bin/python tools/peak.py hold build peak --rate 240000 --cores 4 --documents 2000000 \
    --seconds 6 --hold-seconds 15 --scratch /dev/shm --threads
```

| | Unchanged | The compressor | And placement |
|---|---|---|---|
| At 240,000: read p99, ms | 8.3; 1.55; 1.57 | 1.60; 1.70; 1.63 | 1.74; 1.10; 1.17 |
| Read p99.9 | 17.7; 4.0; 3.3 | 4.1; 3.9; 3.3 | 3.1; 2.6; 2.3 |
| Write p99 | 32.8; 5.6; 4.7 | 5.6; 6.0; 5.1 | 4.6; 3.8; 4.9 |
| Write p99.9 | 54; 8.8; 6.9 | 8.6; 21.8; 8.1 | 7.2; 7.7; 27.9 |
| µs an operation | 60.7; 52.6; 53.7 | 54.2; 51.3; 50.9 | 56.3; 53.6; 54.3 |
| The busiest member's flushes, cores | 0.22; 0.18; 0.19 | 0.15; 0.15; 0.15 | 0.17; 0.13; 0.14 |
| Its network threads' wait, cores | 0.53; 0.47; 0.46 | 0.45; 0.43; 0.30 | 0.09; 0.09; 0.09 |
| A build: live, s | 6.0; 2.1; 2.5 | 2.1; 1.6; 2.4 | 3.6; 2.3; 2.7 |
| Its read p99, ms | 10.6; 2.9; 2.7 | 3.0; 2.5; 3.2 | 2.5; 2.0; 1.7 |
| Its write p99 | 41; 9.7; 10.8 | 9.5; 9.2; 11.4 | 9.1; 7.2; 6.3 |
| Peak, thousands a second | 267; 303; 323 | 300; 329; 300 | 282; 327; 334 |

The compressor takes a fifth off flushes, which does not show in the peak. Placement shortens most tails by a fifth to a third. It costs about 5%
more processor time at that rate, and its builds were slower in all three turns. The wait moves to apply, from 0.15 to 0.28 cores.

## What failed

A first attempt at 280,000 a second overloaded the unchanged set: write p99 was 369 ms, with 2.2 cores stolen. Its next run passed its time limit,
and the four after that did too, probably because the killed runs had left their data in memory.

## Open

- Placement has no test, and was not measured with members that share cores, on 2 or on 8 and more cores, or with a heavy share of writes.
- Jobs have no floor of their own under placement, which probably explains the slower builds.
- A RocksDB thread in the idle class can hold a lock that apply needs. That may be the p99.9 of 28 ms.
- The compressor's hook has no test of its own, and the size of its tables was not compared.
