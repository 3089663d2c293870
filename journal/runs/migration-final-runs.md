# Migration in release 0.4.1

Invoices have 1 KB and one secondary index. Each member has its own AMD EPYC virtual machine, and the generator a sixth. Hosts are shared, and traffic goes through tunnels.
These machines allow 20,000 open files and refuse more, where the packaged service has 1,048,576. No request failed, no answer was wrong, and every member passed the audit after each run.

## Five machines of 8 cores

The target is 60 s, p99 within 1.5x with the clean-up, and no write pause over 50 ms. [Release 0.3.1](../design/migration-design.md#five-machines) took 334 s, and paused writes for 115 ms.

```sh
underway bench --uri URI --documents 10000000 --balance --rate 21000 --sessions 1024 --threads 2 \
    --warm-up 20 --seconds 140 --job migrate --job migrate --job migrate --after 40
```

Cells of p99 have ms in the median window of the job's length without a job, during the job, and in the clean-up. The second run reused the data, with 110 s before and 70 after. Both are of `445fefd`.

| Run | To format | Seconds: majority; all | Read p99 | Write p99 | Write pause, ms: during; clean-up | Side buffer, records | Peak disk |
|---|--:|---|---|---|---|--:|--:|
| 1 | 2 | 28; 34 | 5.6; 6.1; 4.3 | 11.4; 11.3; 7.7 | 37; 18 | 189,000 | 2.29x |
| | 1 | 29; 32 | 5.6; **11.0**; **12.0** | 11.4; 14.8; 13.8 | **57**; 23 | 145,000 | 2.21x |
| | 2 | 23; 38 | 5.6; **10.0**; **12.2** | 11.0; 15.7; 15.9 | 31; 49.8 | 203,000 | 2.36x |
| 2 | 1 | 31; 35 | 14.0; 16.9; 17.4 | 16.0; 20.0; 20.5 | 31; **67** | 145,000 | 2.21x |
| | 2 | 30; 50 | 14.0; 18.9; 18.4 | 15.7; **23.8**; 21.2 | 33; **52** | 244,000 | 2.43x |
| | 1 | 34; 37 | 14.1; 17.9; 15.7 | 16.0; 21.2; 19.5 | 36; **91** | 158,000 | 2.24x |

**The time is met. The latency and the pause are not met in every migration.** Seven windows of 34 s without a job paused writes for 23 to 55 ms, and two of them for over 50.

- **Read p99 doubled in the first run and stayed there.** It was 14.1 ms before the second run's first job, with no job running. In that run the host took 0.8 to 1.5 cores from the generator, which used 2.3.
  That is the likely cause. The generator's machine was not watched in the first run.
- **The clean-up's pause recurs.** In four migrations of six, the leader freed 0.6 to 1.6 GB at once, having passed [its limit of waiting files](../design/migration-under-traffic.md#five-machines-of-8-cores-21000-operations-a-second).
  Each time, 16 to 24 s later, one second had a write p99 of 126 to 139 ms. The other two had neither.

As a control, `681de54` was built to let 4,096 files wait, as the packaged service's limit does. It ran on the same machines after a new load, with 80 s before and 40 after.

| To format | Seconds: majority; all | Read p99 | Write p99 | Write pause, ms: during; clean-up | Side buffer, records | Peak disk |
|--:|---|---|---|---|--:|--:|
| 2 | 36; 45 | 17.7; 11.9; 10.9 | 18.7; 14.1; 12.5 | 38; 39 | 240,000 | 2.28x |
| 1 | 39; 52 | 18.9; 11.8; 8.6 | 20.2; 13.3; 10.4 | 25; 33 | 226,000 | 2.27x |
| 2 | 37; 55 | 18.7; 11.5; 6.8 | 20.0; 13.7; 7.8 | 23; 17 | 302,000 | 2.37x |

No member freed in bulk, and no pause passed 39 ms. The normal p99 is inflated: members were compacting after the load, and the host took up to a core from the generator.
Against the quietest window, which is the last, p99 in the jobs was 1.7x to 1.8x. So these machines show the time and the cause of the pause, but their p99 drifts by more than the target allows.
Two members began the first job at 9.8 GB, still compacting. Their peak of 21.4 GB is **2.6x** the 8.3 that the others began with.

## Processor time

The target is 25 µs for all five members, for each document. The same machines were idle, and each process was timed until 11 s after the set was done.
Cells give the migrations to format 2, back, and to 2 again.

| | Invoices | µs | Seconds | Bytes that a member moves for each |
|---|--:|---|---|---|
| 0.3.1 | 3 million | 53; 53; 57 | 21; 27; 26 | 2,900 |
| `681de54`, all cached | 3 million | **36; 34; 40** | 3.9; 3.9; 4.4 | 1,650 to 1,930 |
| `445fefd`, under half cached | 10 million | **51; 49; 50** | 30; 25; 37 | 3,150 |

**It is missed.** Under the traffic above, a document cost 41 to 54 µs beyond the traffic's own. [The roofline and profile](../design/migration-cost.md#the-roofline-and-what-remains) give 18 µs for a cached collection, and
[26](../design/migration-cost.md#the-cost-with-runs-of-documents) otherwise.

## Capped disks

Five machines of 2 cores and 8 GiB, with disks capped at 64 MiB/s each way. One member's bound was set at 220 s, so the target is 330. Release 0.3.1 took 958.

```sh
underway bench --uri URI --documents 10000000 --reuse --balance --rate 600 --threads 1 --sessions 128 \
    --warm-up 20 --seconds 320 --job migrate --job migrate --job migrate --after 60
```

| `445fefd`, to format | Seconds | Over the bound | Scan; merge, s | Read p99 | Write p99 | Write pause, ms: during; clean-up | Peak disk |
|--:|--:|--:|---|---|---|---|--:|
| 2 | 292 | 1.33x | 127-131; 151-154 | 6.7; 6.1; 5.8 | 11.8; 10.9; 9.7 | 36; 22 | 2.19x |
| 1 | 313 | 1.42x | 155-161; 145-149 | 6.7; 8.4; 7.2 | 11.8; 13.2; 12.2 | 65; 56 | 2.08x |
| 2 | **334** | **1.52x** | 151-170; 152-157 | 6.7; 8.0; 6.7 | 11.6; 18.2; 11.9 | 89; 115 | 2.16x |

Two of three meet it. In the third the followers were ready after 311 to 322 s. The leader read 45 MiB/s in its scan, and they 46 to 50. Writes paused for up to 79 ms in the 320 s without a job.

The bound dates from runs in LZ4. With zstd a member writes 13.2 to 13.6 GB, which takes about 200 s, and the three took 1.46x, 1.56x and 1.67x of that. No member can reach it, since it must read the
old copy before it writes the new one. That takes about 245 s at the cap, and [288 at the share that a job may use](../design/migration-under-traffic.md#keeping-the-disk-reading). Part of the old copy was cached in the first migration.

## What a switch does to the cache

Documents that were read lately stay cached. **Of the others, a full cache loses about two in five.** One member of `681de54` had 500,000 invoices. Cells give the share of reads by `_id` that read a file,
after the load and then after each of four migrations. Format 2 also reads a file for an `_id` that is not cached.

| `--cache-mb` | 2,000 documents that are read often | Any document |
|---|---|---|
| 900, about one slot for each | 0; 0.2; 0; 0.1; 0% | 16; 52; 50; 56; 58% |
| 3,600 | 0; 0; 0; 0; 0% | 0.1; 7; 10; 19; 21% |

A moved item goes to another bucket, where it pushes out one that has yet to move. A model of that alone gives 17, 42, 52 and 57%. The loss in the larger cache was not explained.

On the machines of 8 cores, a member read 1.3 MB/s from its files before the first switch, and 5.6 to 7.3 after, with no rise in p99. So [`b2e613c`](../design/migration-design.md#hot-data) removed less than half of that rise.
From the third migration on, under half of the collection was cached, and a member wrote 16 GB instead of 10.5. Moving the displaced item next, instead of dropping it, would keep more. It was not built.

## Controls and faults, by hand

Five members on one machine held 500,000 invoices, with a cache of 256 MiB. The command line and PyMongo drove them, under 2,000 operations a second from the fourth row on.
No request failed. The audit passed afterwards, and all members' hashes were equal.

| Tried, on `445fefd` | Result |
|---|---|
| To format 2 and back, twice | A sum of hashes of every document's bytes never changed. Disk use peaked at 2.16x to 2.38x, and fell to 1.01x in format 1 |
| Columns at the switch | `underway status` showed 100% as the command returned. A build then read 6 to 11 bytes a document |
| Hot data at the switch | A read of a hot document then took 39 to 56 bytes from files, and of a cold one 5,200 to 5,500 |
| Pause and resume | Progress stood still on every member, and the side buffer grew |
| A kill in the scan, and in the merge | It redid 2 s of work, and 0.2 s |
| Abort in the merge, and after one member had switched | Every member was back in the old format within 4 s |

Seconds until the other four had switched, with a fault 2 s into the migration. The faulty member finished by itself once healed.

| | No fault | Its disk hangs | Its disk is full | It is stopped | It is killed | The leader is killed |
|---|---|---|---|---|---|---|
| `681de54`, on 8 cores that ran nothing else | 8.4; 10.3 | 11.5; 12.4 | 10.4; 7.4 | 11.9; 7.9 | 10.0; 8.2 | 10.0; 6.5 |
| `445fefd`, on cores that other programs filled | 15, with no traffic | 73 | 44 | 38 | 26 | |

In the run of 73 s the four ended their copies after 11, 42, 62 and 72 s. They were probably starved of cores, and the quiet machine did not repeat it.

Two readings can mislead. A leader that awaits its turn to switch stays in `verify`, and its checkpoint's age rose to 31 s. And `percent` in `verify` was 74 to 90 on an idle set, not 98.
