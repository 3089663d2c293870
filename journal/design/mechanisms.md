# Which mechanisms still gain

Several small mechanisms were each added for one observed stall. The scheduler, columns and shorter builds came later, and might have made them useless.
So each was switched off alone, under the conditions that it was made for. The switches were never landed. No run had a wrong answer or a failed request.

| Mechanism | What it gains | Outcome |
|---|---|---|
| Locking the program's code in memory | Nothing measurable | Deleted (`3a750be`) |
| Keeping a cold migration's output out of the kernel's cache (`MissRate`) | A fifth of read p99 during the job | Kept |
| Postponing compactions during a job | About 2 s of 60 | Kept |
| Freeing files in steps (the shredder) | Write p99 after a migration, 5 ms against 14; nothing on a lightly loaded, capped disk | Kept |
| Growing the cache into free memory | 1% to 8% of processor time | Kept |
| Touching huge pages ahead (the page warmer) | Nothing measurable at light load | Deleted (`dadbc19`), and [brought back](../runs/builds-at-peak.md#the-page-warmer) for peak traffic |
| Finding a cap by its beat | | Deleted in 0.4.0; see [pacing](job-pacing.md#the-disk-without-a-beat) |

## Data larger than memory, on a capped disk

One member on two cores, with 1 GiB of memory and 64 MiB/s each way, migrates 2 million invoices under 400 operations a second (`d47cbb2`).
Level 0 held eleven tables, so that the job's first barrier brought on a compaction of 201 MiB. The five variants ran side by side, three times, on a quiet 32-core machine.

| | Seconds | Read p99 during, ms | Write p99, ms | Slowest request, ms |
|---|---|---|---|---|
| All on | 61; 60; 59 | 3.2; 2.8; 3.0 | 3.8; 3.7; 3.5 | 11; 11; 11 |
| Code not locked | 60; 61; 60 | 2.9; 2.8; 3.1 | 3.7; 3.3; 3.5 | 11; 10; 15 |
| Output stays cached | 61; 65; 61 | 3.7; 3.8; 3.6 | 4.5; 4.2; 3.5 | 11; 12; 10 |
| No postponement | 62; 62; 61 | 3.0; 3.1; 2.7 | 4.5; 4.5; 3.5 | 12; 12; 13 |
| Files freed at once | 60; 61; 60 | 3.1; 3.1; 3.0 | 3.5; 3.7; 3.4 | 11; 10; 10 |

Unlocked code had 12 to 17 major faults in a run, against 10 to 12, and none of the long stalls that the lock was meant to prevent. The limit was a control group's,
not the whole machine's. In two of the three runs with cached output, read p99 was high before the job too, so that gain is the least certain.
Postponement saves about the compaction's own transfers, and only when one falls due in a job.

## Freeing files, on a busy disk

Five members of four cores share one disk, with 500,000 invoices and 40,000 operations a second (`a45b7df`). Three fresh sets of each kind ran in turn, and each migrated twice.

```sh
tools/peak.py migrate migrate --documents 500000 --cores 4 --rate 40000 --seconds 8
```

| Write p99, ms | During the job | In the ten seconds after it, while the old copy is freed |
|---|---|---|
| In steps | 18; 18; 18; 30; 55; 39 | 5.9; 16; 3.0; 3.4; 18; 4.0 |
| At once | 12; 28; 35; 37; 27; 43 | 29; 6.7; 18; 9.9; 34; 4.9 |

The ranges overlap, but the medians after the job are 5 and 14 ms. Its other purpose, [sparing a virtual machine's network](migration-pauses.md), was not measured again.

## A cache that grows

One member on four cores with 32 GiB, 4 million invoices in a memory file system, 40,000 operations a second (`d47cbb2`). The two ran side by side, three times.

| | Processor time for each operation, µs | Resident, GiB |
|---|---|---|
| Grows | 61.7; 59.5; 63.0 | 5.9 |
| Stays at its least size | 65.5; 64.3; 63.9 | 3.4 to 3.7 |

## Warm pages

Three members of two cores, 700,000 invoices in a memory file system, 5,000 operations a second of which 1,350 write (`e58bdf5`). Three fresh sets of each kind, side by side
in pairs, built an index three times. The warmer [was made for](build-speed.md#what-requests-waited-for) this traffic, on 3 million invoices.

| Nine builds: median (range), ms | Read p99 before → during | Write p99 before → during |
|---|---|---|
| With the warmer | 0.6 → 0.6 (0.4-1.1) | 1.2 → 2.0 (0.8-3.9) |
| Without | 0.5 → 0.5 (0.4-1.0) | 1.1 → 1.8 (1.1-3.9) |

The stalls that it cured came from the new memtables after each barrier, and a short build now has no barrier. It was not compared at peak traffic, or on a host known to be slow at supplying pages.

## Threads

An idle member on one core had 18 threads. Five of them slept between short chores: idle cursors, old sessions, TTL indexes, missing columns and the cache's size.
Four other places waited for a log position that never comes, in order to be called at the wait's deadline. Now the scheduler has one timer thread, and a chore has a thread
only while it runs (`runtime/timer.h`). Running chores on the timer's thread would save starting one, but writing columns takes minutes and would hold up every retry.

The member now has 13 threads. Idle, it used 0.6% of a core against 0.4% before (one run of 20 s each).

## Size

| Lines | 0.3.1 | 0.4.0 | `dadbc19` | `445fefd` |
|---|--:|--:|--:|--:|
| All of `src/` | 59,827 | 73,923 | 76,776 | 78,756 |
| What divides cores, disk and memory | 2,669 | 2,404 | 2,548 | 2,745 |
| Its named constants | 124 | 96 | 102 | 123 |

The second row is `runtime/` without its event loop, the paced files, the mechanisms above, a job's throttle, memory pool and disk speed, the backlog and the pacer of large writes,
or what each of them replaced. It was smaller than in 0.3.1 until the page warmer came back and [the log's feedback](sync-feedback.md) was added. **It is now about the same size**, under one owner. The source as a whole has grown with its features.

## One event loop, and what `store` still holds

The HTTP port had the last event loop of its own, Asio's. It now runs on `runtime/event_loop.h` and `tls/socket.h` (`24a9992`), and Beast only parses and prints messages.
That made `src/` 32 lines longer, because accepting connections moved into a `tls::Listener` that both servers use. It was kept: there is now one loop, one TLS
path and one way to choose a listening address. The parser starts afresh on the whole request at each read, so the limit of 16 KiB holds however the bytes arrive.

RocksDB's options, the side files with their paced writeback, and the wait of a postponed compaction moved from `store` to `engine` (`4371226`). `store` still calls
RocksDB's public interface for batches, iterators, flushes and checkpoints, and implements its listeners and one iterator where they need the store's own state.
Hiding those behind a second interface would add a call for each key and remove nothing.

A search for dead code, by names that occur once, fields that are never read and symbols that no other object uses, found one accessor and 27 includes.
A search for repeated runs of six lines found only codecs, tables of commands and lists of declarations. No file has over 470 lines. The shredder is now `DeleteScheduler`.

## Two reports from the independent check

**PyMongo wrote nothing for 15 to 22 s after the leader lost power.** With three local members, the leader was stopped by SIGSTOP, which also leaves its connections open.

| PyMongo 4.18 | A write already sent returns after, s | A write begun once the driver knows the new leader, s |
|---|---|---|
| Defaults | 29; 27; 25 | 0.9; 0.9; 0.9 |
| `heartbeatFrequencyMS=1000&connectTimeoutMS=2000` | 3.0; 3.1 | 0.8; 1.1 |

So the set tells the driver promptly. By its source, PyMongo interrupts a connection in use only when its monitor of that same server times out. Nothing that another member says does it.
Leaving the lost member out of `hosts` would close that monitor, and the write would wait longer still. The server cannot shorten this, so the manual gives the two options.

**`/metrics` once closed without a reply, when asked for by host name.** It was never reproduced. The code had four ways to do that: headers over 16 KiB, as a browser's cookies for a
host name can be; a request that it could not parse; a 129th connection; and a page that took more than ten seconds. Each now gets a reply. Which one struck is unknown.
