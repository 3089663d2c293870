# Upkeep beside a job, on a capped disk

## The problem

A million invoices took 150 minutes to migrate at 10 MiB/s and 800 writes a second ([KB1206](../bugs/kb1206-warming-starved-a-migration.md)), which is 65 times the disk's limit. A probe that counted bytes by thread and file showed why.
After 1,475 s the job had merged nothing. Upkeep had made 45% of the reads, and the job 16%.

- Upkeep rewrote the old copy and the side buffer. That slowed the job, so the buffer grew, and the rewrites with it.
- A slow job was allowed fewer runs, so it merged them twice. That took 818 s.
- The job read twice what it used, since its read-ahead was evicted first.
- Under a stated cap on bytes, the scheduler could infer a cap on operations that did not exist.

## Method

One member had a loop device with a stated cap, and its tables were dropped from the kernel's cache four times a second, as in `tools/capped_jobs.py`. `underway bench` checked every answer. Bytes come from the device's counters and from each thread's.
Each figure is **one run on a busy machine**, so trust bytes over seconds, and seconds over p99. No run had a wrong answer or a failed request.

| Setting | Invoices | Cap each way, MiB/s | Writes a second | Cache, MiB |
|---|--:|--:|--:|--:|
| Small | 300,000 | 30 | 2,400 | 77 |
| Full | 1,000,000 | 10 | 800 | 256 |
| Slow | 1,000,000 | 2.5 | 200 | 256 |

A limit is the least bytes, divided by what traffic leaves of the cap. It is 12 s for the small migration and 138 s for the full one. It lets a migration read and write at once, and leaves out the traffic's own compactions.

## What was built

The last column is from prototypes on 0.6.1, each alone on top of the first change, with which the small migration took 142 s.

| | Change | Alone |
|--:|---|---|
| 1 | Under a stated cap, background work gets 95% of it, less what the control group's counters show that others move | 90 to 241 s became 142 |
| 2 | No read-ahead by jobs on a disk that is short of bytes, and 32 KiB for side buffers | 71 s |
| 3 | The side buffer is compacted in tiers, from 60 tables on, and only whole tables of it are freed during a job | 49 s with 2, when never compacted. Without 1 and 2 it was stopped after 275 s |
| 4 | The number of runs follows the job's best pace, and allows 5 s to open them | It was 55% of the full run |
| 5 | A migration writes one round's buffer while it reads the next. A merge on a limited disk has four workers | 82 s |
| 6 | The hold: see below | 106 s |
| 7 | A flush is forced only once its tables would take 3 s to write. It was 1 s of uncompressed bytes | 105 s, with none forced |
| 8 | A slice for each minute of a limited disk, at least three. A mark on such disks too | Full: 456 s became 361 |
| 9 | The new copy's filters, indexes and ids are loaded before the switch, and the hold lasts a minute past the job | Not prototyped |

**The hold.** The prototype stopped compactions until level 0 had 30 tables, which cannot last for hours. The picker already keeps a stack of runs above the last level, so a hold is only two of its limits. Level 0 is due at 20 tables and never joins the last level at once.
And as much may wait as the last level holds, within a quarter of the free disk. The side buffer now has the same picker, which is its tiers. A hold ends when the disk has no room for old log.
On the picker's model, writes of half the data cost 2.2 rewrites each under a hold, and 3.9 without. A family that grows from nothing rewrites a byte at most 3 times in 200 flushes, and at most 6 in 4,000.

**The pipeline** was once [rejected](migration-under-traffic.md#keeping-the-disk-reading), since every checkpoint would have to know of the carried buffers. Their keys simply stay among those to scan, so only the tally does.
A crash costs one more round, so those rounds take 2.4 s. The first version missed that [two runs can share a document](../bugs/kb1962-a-carried-buffer-held-half-a-document.md). The runs below preceded that fix, and updates that are stored as overlays.

## Results

| Migration | Seconds | Scan; merge | MiB read; written | Of those, upkeep's reads |
|---|--:|---|---|--:|
| Small, 0.6.1 | 189 | 43; 140 | 4,684; 3,585 | 1,361 |
| With 1 and 2 | 65 | 25; 35 | 1,625; 1,403 | 342 |
| With 1 to 8, without the pipeline | 44 | 21; 19 | 1,051; 928 | 10 |
| With it | 45 | 19; 22 | 1,032; 885 | 22 |
| Full, as KB1206 recorded it. It was not run again | 9,000 | | | |
| With 1 to 8, without the pipeline, and 20 side tables | 592 | 197; 363 | 4,793; 4,770 | 668 |
| With the pipeline | 490 | 141; 312 | 4,122; 4,129 | 534 |
| With 60 side tables, the [new scheduler](one-scheduler.md) and smaller blocks | 412 | 121; 272 | 3,260; 3,607 | 373 |
| **With 9** | **470** | 127; 300 | 3,690; 4,048 | 561 |

The last run met a second round of compactions, and its warm-up took 10 s. Write p99 over the worst 10 s after the switch fell from 3.5 s to 0.2 s. Requests then read 3.7 MiB/s, where they had read 5.5 and at first 10, against 2.7 in format 1.
That run had an audit, which passed. The two parts of change 9 were not timed apart.

| Build | 0.6.1 | Now | MiB read; written, then and now |
|---|--:|--:|---|
| Unique, slow | 187 s | 45 s | 414; 349, and 66; 101 |
| On `note`, which has no column, full | 577 s | 145 s | 5,201; 3,437, and 1,253; 750 |

These include the same release's smaller runs and better columns.

Three members migrated 300,000 invoices at 10 MiB/s in 155 s, while one follower was killed five times. It resumed each time, read 115,000 documents again in all, and every member passed the audit.
The oldest checkpoint of any run was 9.2 s, during the warm-up, which saves nothing.

## What stands in the way

The full migration takes **3.0 to 3.4 times the limit, against a target of 2.** The prototype's 361 s was not reached.

- **The scan and the merge cannot overlap.** The scan is bound by reads and the merge by writes, each at about 90% of the cap. With no compactions at all they would take about 120 and 180 s, or 2.2 times the limit. Only [streams](migrating-in-parts.md#streams) get under that.
- **Level 0 is compacted once or twice.** That moved 360 to 490 MiB each way. The load had left 165 MiB in level 0, and marks, slices and forced flushes add about one table in 12 s. The prototype forced no flushes and allowed 30 tables, at the price of a barrier of 21 s.
  Merging only the newer tables of a held level 0 would spare what a load left. It was not built.
- **p99 is not within 1.5 times.** [The jumps have since been fixed.](../bugs/kb1935-pauses-on-a-saturated-disk.md) In most 10 s it was 1 to 2 times normal, but one in six had 0.1 to 0.3 s (KB1935). In the one case that was traced, a compaction had just begun by reading 1 MiB of each of its inputs. The others fall near the ends of slices, and were not traced.
- **At saturation the scheduler believes itself.** When requests' reads doubled, a compaction kept 7 MiB/s for 10 s, since the requests that it starved seemed to leave that much.
- **Ids that do not fit in the cache stay cold.** At 2 TB they take 25 GB, so each cold read of format 2 costs two.
- On busy cores without a cap, none of this was measured.

## Wrong guesses

- The process's own count of written bytes looked simpler than the control group's. It showed 35 GB for about 1, since each sync of the log dirties a whole folio of the kernel's cache.
- At first a hold stopped all sweeps. Three tests showed that a slow job would then keep deleted data for as long as it ran. Dead data is now bounded as the picker's is.
- The old warm-up sought through RocksDB's cache, but lookups have since kept their own blocks. So it warmed nothing for documents or ids.

## What was not kept

The prototypes are in [one patch](../patches/job-prototypes.patch), which needs [the probe](../patches/job-probe.patch).

| Option | Outcome |
|---|---|
| Runs as the new tables, left to compaction | Prototyped. Level 0 filled, upkeep became urgent, and the median write took 14 to 26 ms. It was stopped after 455 s, at 66% |
| A side buffer of ids | On paper. It saves about 510 bytes a write, and costs a random read of 11 KB for each changed document |
| The log as the buffer | On paper. Its 860 bytes a write would have to be read and sorted |
| Spacing the log's syncs 4 ms apart | Prototyped. It took 286 s to 241, but the median write went from 0.9 ms to 3.7 |
| Streaming the 64 largest firms into final tables | Prototyped: 361 s became 286. It did not resume after a crash. [Its design](migrating-in-parts.md#streams) is not built |
