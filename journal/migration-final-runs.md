# Migration in release 0.4.1

Invoices have 1 KB and one secondary index. Each member has its own AMD EPYC virtual machine, and the generator a sixth. Hosts are shared, and traffic goes through tunnels.
These machines allow 20,000 open files and refuse more, where the packaged service has 1,048,576. No request failed, no answer was wrong, and every member passed the audit after each run.

## Five machines of 8 cores

The target is 60 s, p99 within 1.5x with the clean-up, and no write pause over 50 ms. [Release 0.3.1](migration-design.md#five-machines) took 334 s, and paused writes for 115 ms.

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
- **The clean-up's pause recurs.** In four migrations of six, the leader freed 0.6 to 1.6 GB at once, having passed [its limit of waiting files](migration-under-traffic.md#five-machines-of-8-cores-21000-operations-a-second).
  Each time, 16 to 24 s later, one second had a write p99 of 126 to 139 ms.

## Processor time

The target is 25 µs for all five members, for each document. The same machines were idle, and each process was timed until 11 s after the set was done.
Cells give the migrations to format 2, back, and to 2 again.

| | Invoices | µs | Seconds | Bytes that a member moves for each |
|---|--:|---|---|---|
| 0.3.1 | 3 million | 53; 53; 57 | 21; 27; 26 | 2,900 |
| `681de54`, all cached | 3 million | **36; 34; 40** | 3.9; 3.9; 4.4 | 1,650 to 1,930 |
| `445fefd`, under half cached | 10 million | **51; 49; 50** | 30; 25; 37 | 3,150 |

**It is missed.** Under the traffic above, a document cost 41 to 54 µs beyond the traffic's own. [The roofline and profile](migration-cost.md#the-roofline-and-what-remains) give 18 µs for a cached collection, and
[26](migration-cost.md#the-cost-with-runs-of-documents) otherwise.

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
old copy before it writes the new one. That takes about 245 s at the cap, and [288 at the share that a job may use](migration-under-traffic.md#keeping-the-disk-reading). Part of the old copy was cached in the first migration.

## What a switch does to the cache

Documents that were read lately stay cached. **Of the others, a full cache loses about two in five.** One member of `681de54` had 500,000 invoices. Cells give the share of reads by `_id` that read a file,
after the load and then after each of four migrations. Format 2 also reads a file for an `_id` that is not cached.

| `--cache-mb` | 2,000 documents that are read often | Any document |
|---|---|---|
| 900, about one slot for each | 0; 0.2; 0; 0.1; 0% | 16; 52; 50; 56; 58% |
| 3,600 | 0; 0; 0; 0; 0% | 0.1; 7; 10; 19; 21% |

A moved item goes to another bucket, where it pushes out one that has yet to move. A model of that alone gives 17, 42, 52 and 57%. The loss in the larger cache was not explained.

On the machines of 8 cores, a member read 1.3 MB/s from its files before the first switch, and 5.6 to 7.3 after, with no rise in p99. So [`b2e613c`](migration-design.md#hot-data) removed less than half of that rise.
From the third migration on, under half of the collection was cached, and a member wrote 16 GB instead of 10.5. Moving the displaced item next, instead of dropping it, would keep more. It was not built.
