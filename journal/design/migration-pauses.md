# What requests noticed during a migration

[Performance](../../docs/performance.md) has the current figures. Everything here has 10 million invoices of 1 KB, and
members on separate virtual machines of 8 cores. Each p99 is in ms: before the job → over all of it → in its worst 10 seconds.

## The problem

Four runs on five members missed the target for the worst ten seconds three times, and once paused writes for 64 ms.

| Commit | Operations a second | To format | Seconds | Read p99 | Write p99 | Write pause, ms |
|---|--:|--:|--:|---|---|--:|
| `ddbc57c` | 17,500 | 2 | 337 | 7.7 → 7.2 → 11.9 | 8.7 → 8.8 → 14.2 | 49 |
| `ddbc57c` | 17,500 | 1 | 241 | 6.5 → 6.8 → 9.2 | 9.5 → 10.8 → 21.2 | 48 |
| `e64f9b9` | 17,500 | 2 | 215 | 6.3 → 5.5 → 8.2 | 7.1 → 7.0 → 10.8 | 39; 64 in the clean-up |
| `e64f9b9` | 35,000 | 1 | 382 | 14.0 → 10.5 → 15.4 | 18.2 → 14.0 → 20.7 | 48 |
| `e64f9b9`, no job | 17,500 | | 215 | 2.6 → 3.6 | 5.6 → 7.6 | 31 |

Most slow seconds fell in the leader's own migration or clean-up, yet no log sync or apply step in them took 10 ms.

## The cause

A BPF program recorded each wait of a request's threads, for a core, a lock or the disk, and each gap in a core's timer. In the slow
seconds it showed *all* of one member's network threads idle together, for 32 ms at a time. Nothing reached the machine. It began
with that member's clean-up, came every 2.2 s, and left one or two TCP retransmissions each time.

That period is Linux's free page reporting: a guest hands free blocks of 2 MiB back to its host, 32 at a time. Deleting a table
frees its page cache. To tell that from the disk's discards, a script freed files on the leader, under traffic and with no job:

| Freed | Handed back every 2 s, MiB | Write p99 in those seconds, ms | Write pause, ms |
|---|--:|--:|--:|
| Disk blocks only, 300 MiB/s | 0 to 4 | 13 to 25, as usual | 8 to 17 |
| With their cache, 64 MiB/s | 104 to 164 | 44 to 93 | 27 to 55 |
| 32 MiB/s | 34 to 154 | 27 to 70 | 25 to 62 |
| 16 MiB/s | 24 to 36 | 20 to 26 | 16 to 23 |

So the machine loses its network for about half a millisecond for each MiB. A follower's pause delays its reads, and the leader's
every write. We had first blamed the discards, and before that the memtables.

## Options

| Option | Outcome |
|---|---|
| Free in steps of 2 MiB, resting four times as long as each took (`5668ca6`) | The earlier design. It spares the log's syncs, but frees far faster than that |
| Drop the old copy's cache behind the scan, or keep the new copy out of the cache | Not built: one of the two copies would serve from the disk, which a slow disk cannot bear |
| Hand leadership over before the last turn | Not built: [a handover](handover.md) pauses writes for 0.3 s or more |
| Free tables at a fixed slow pace | Written, and dropped unmeasured: compactions at peak delete faster, so what waits would fill the disk |
| Free as fast as the store writes, plus 8 MiB/s (`55dae0a`) | Kept. Freed pages are used again before they are reported, and what waits never raises the peak on disk |

The price is that the disk shows a migration's space as free only after about a quarter of an hour. It helps compactions too.

One run each, on three members and a generator of 4 cores, with the trace on. The directions differ, and only the second had its
caches cold from a restart, which raised its normal read p99.

| | Operations a second | To format | Seconds | Read p99 | Write p99 | Write pause, ms: during; in the clean-up after |
|---|--:|--:|--:|---|---|---|
| Before (`0c99f1f`) | 21,000 | 2 | 343 | 8.8 → 9.1 → 42.0 | 12.7 → 12.3 → 20.0 | 44; 56 |
| Freeing as the store writes | 21,000 | 1 | 319 | 10.8 → 9.5 → 11.8 | 13.6 → 12.4 → 19.5 | 43; 19 |

Every second of the second run with a write p99 over 25 ms came before the leader's turn, and most matched memory that the leader
handed back. These machines drop idle pages from the cache by themselves, and the generator had just read the whole collection there.

On five members (`5d82b1b`) single pauses of 46 to 86 ms remained, each with 70 to 120 MiB handed
back at once. A file that waits is idle, so the kernel may drop its cache before we do. That is a guess: nothing recorded
whose pages they were.

## Under four times the writes

An earlier run at peak saw a follower's reads fall 7 s behind while it drained. Three members then migrated under 15,400 writes and
6,600 reads a second, with the new freeing, on a commit that could mistake these disks for capped ones (`35b9a4b` mended that). The leader buffered 4.4 million records and drained them in about 20 s. Apply lag stayed under 37 ms, and
nothing fell behind, so that stall was not reproduced and the drain is unchanged.

Latency did suffer: read p99 went 4.9 → 7.0 → 14.7 and write p99 11.0 → 23.8 → 62.0, with a longest pause of 46 ms. The worst ten
seconds had 472 MiB handed back on the leader, from a source that we did not find. The rest came in the leader's merge and drain, when
its requests waited up to 21 ms for a core. A job's floor of one worker is too much for a leader that needs four cores without it.
Turning the side buffer into tables once more before the drain would move most of that work off apply's lock. It needs a new
version of the checkpoint, and was not tried.

## On one machine

Over loopback normal p99 is under 2 ms, and the worst ten seconds missed the target in most runs. Three members of 8 cores shared one
disk, with 2 million invoices and 17,500 operations a second. `1518e7d` has the first pacing, and the commits took turns. The host took time
from the last two runs. Latencies are read, then write, in ms.

| Commit | Normal p99 | Build, s | Its p99 | Migration, s | Its worst 10 s | Longest write pause |
|---|---|--:|---|--:|---|--:|
| `1518e7d` | 0.53, 1.7 | 0.80 | 3.0, 6.4 | 17 | 6.1, 17 | 20 |
| `ef5c80e` | 0.50, 1.7 | 0.96 | 0.75, 3.3 | 46 | 2.6, 3.6 | 21 |
| `1518e7d` | 0.55, 1.5 | 0.79 | 1.4, 4.4 | 12 | 3.9, 10 | 15 |
| `ef5c80e` | 0.58, 1.6 | 1.10 | 1.1, 3.4 | 31 | 0.83, 3.6 | 21 |
| `1518e7d` | 2.0, 6.0 | 2.07 | 15, 48 | 23 | 21, 44 | 32 |
| `ef5c80e` | 1.1, 3.7 | 1.36 | 6.5, 37 | 39 | 1.3, 4.5 | 41 |

## Release 0.3.0

Five members of `5d82b1b`, at 21,000 operations a second. No request of 39 million failed.

| | Seconds | Read p99 | Its worst 10 s | Write p99 | Its worst 10 s | Write pause, ms: during; after | Apply lag, ms | Side buffer, records |
|---|--:|---|---|---|---|---|--:|--:|
| No job | 300 | 12.2 | 18.2 (1.50x) | 18.2 | 22.0 (1.21x) | 23 | 24 | |
| To format 2 | 295 | 9.7 (0.80x) | 12.4 (1.02x) | 23.6 (1.30x) | **33.8 (1.86x)** | **52; 58** | 39 | 596,000 |
| To format 1 | 236 | 8.1 (0.67x) | 10.1 (0.83x) | 25.6 (1.41x) | **44.0 (2.42x)** | **50.3**; 23 | 33 | 535,000 |
| To format 2 | 296 | 11.7 (0.96x) | **19.7 (1.62x)** | 21.5 (1.18x) | **27.7 (1.52x)** | 36; 29 | 30 | 716,000 |
| No job, another leader | 90 | 13.3 | 17.7 (1.33x) | 22.5 | 31.5 (1.40x) | 41 | 20 | |
| To format 1 | 286 | 12.0 (0.90x) | 17.2 (1.29x) | 19.7 (0.87x) | 28.7 (1.27x) | **86; 54** | 74 | 728,000 |

The median second's write p99, in ms, followed the time that the host took from the leader. Brackets count periods of ten seconds.

| Cores that the host took from the leader | Leader not migrating | Leader migrating |
|---|---|---|
| Under 0.25 | 12.9 (31) | 13.8 (13) |
| 0.25 to 0.5 | 14.0 (13) | 17.3 (4) |
| 0.5 to 0.75 | 16.9 (13) | 20.0 (5) |
| 0.75 to 2.1 | 22.8 (46) | 23.9 (1) |

So the leader's own migration adds 5% to 25%.

## Discards, on one disk

Five members of 5 cores on one machine migrated 10 million invoices twice on 0.3.0. Write p99 rose from 1.0 ms to 9.5 and to 44. A trace of the
disk's requests showed it standing still for 2 to 9 ms at a time, up to 425 times in 8 s, nearly always with a discard in flight. The file system
discards what is freed, and each step of 2 MiB took 2 ms. Memory being handed back did not stall the disk.

| Option | Outcome |
|---|---|
| Write new files over deleted ones, as the log does | Not built. A file's size is not known in advance, and runs are a tenth as large as the tables that replace them |
| Steps of 128 KiB (`c8e2e28`) | Kept. With 2 million invoices, write p99 in the job was 2.9 ms against 5.5, in one noisy run each. The disk frees 450 MB/s that way, instead of 1,000 |
| The same, with the freeing thread in the usual class | One build then stopped apply for 0.95 s. Linux serves the idle class only when no other request is in flight, so the likely cause is a starved flush. That thread is now in the idle class too |

## Leaving less memory to hand back (`c8e2e28`)

The machines' kernels drop pages that have been idle for a minute, at up to 128 MiB/s. Two sources were ours. Each round of a scan unmapped its sort
buffers, up to 288 MiB, and a migration left two copies' pages idle. Buffers now last, and a migration of cold data leaves nothing cached.

**It did not end the pauses.** The traffic kept most of this collection cached, so the second change did not apply. And every pause over 50 ms came
before the leader's turn: the wrong guess was that they were the migration's at all. No control without a job ran as long as the migrations did.
A first run was aborted within its first turn: the generator had two cores, its host stopped it ten times a second, and p99 was 40 ms with no job.

## Smaller bursts and less slack

Over loopback the pacer's slack of 0.5 ms is half of a normal p99, and a burst of 256 KiB delays a sync by about as much. `c8e2e28` cut the slack to 0.15 ms,
and a migration at its floor wrote 64 KiB at a time. One run had looked good: a write p99 of 1.33x normal, against 1.84x. A floor of a quarter of a
worker made the migration longer again, with no better p99.

Then the commits took turns on a machine that ran nothing else: five members of 5 cores, 4 million invoices, `tools/peak.py build build migrate --rate 21000`.

| | Migration, s | Read p99, ms: before → during | Write p99, likewise | Write pause, ms | The two builds, s |
|---|--:|---|---|--:|---|
| 0.3.0 | 80 | 3.3 → 3.0 | 7.2 → 6.1 | 15 | 2.5; 2.1 |
| | 72 | 0.7 → 2.1 | 4.0 → 10.6 | 34 | 2.4; 2.0 |
| | 79 | 0.6 → 1.3 | 3.6 → 5.2 | 18 | 2.0; 2.0 |
| `028a5b9` | 132 | 0.7 → 1.8 | 3.5 → 4.6 | 43 | 2.0; 1.9 |
| | 150 | 0.7 → 1.5 | 4.8 → 4.3 | 23 | 3.3; 1.8 |
| | 98 | 0.7 → 1.4 | 2.6 → 5.3 | 15 | 2.5; 7.1, with the host taking most |

A migration 1.7 times as long bought a quarter off write p99, and reads still doubled. `6a8ce6f` went back to the earlier bursts and slack.

That commit then took turns with 0.3.0 likewise, with the migration straight after the load. Only two of three rounds gave figures. In the first, 0.3.0 was
cut off at the 185 s allowed, and one member of the next run never listened, probably because its port was still held. The other runs of 0.3.0 were cut off while cleaning up.

| | Migration, s | Read p99, ms: before → during | Write p99, likewise | Its worst 10 s | Write pause, ms |
|---|--:|---|---|--:|--:|
| 0.3.0 | 99 | 0.6 → 5.0 | 2.5 → 20.7 | 64 | 47 |
| | 103 | 0.7 → 4.7 | 2.2 → 21.2 | 67 | 40 |
| `6a8ce6f` | 63 | 0.6 → 1.3 | 2.9 → 7.9 | 20 | 51 |
| | 58 | 0.6 → 1.3 | 1.9 → 7.7 | 10 | 15 |
