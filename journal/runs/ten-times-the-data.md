# What grew faster than the data

On `e9a9470`, ten times the documents took 11.9x as long to index under traffic, and 14x for a unique index, against 8.6x in processor time without
traffic (one member of 8 threads: 5.6 and 48 s; for a migration 29 and 264 s). [A later section](#ten-times-the-documents) has the method. Times here are until the index is live, on five machines.

| Commit | Cores | Build, s: 5 million | 50 million | Unique, s: 5 million | 50 million | Verdict at 50 million, s |
|---|--:|---|---|---|---|---|
| `e9a9470` | 2 | 7.7 | 92 | 11 | 154 | 42 |
| 0.2.0, 20,000 operations a second | 4 | 2.8; 3.0; 2.9 | 23 | 4.4; 4.4; 4.5 | 40 | 6.7 |
| 0.2.0 | 4 | 2.7 | 22 | 4.8 | 51 | 9.3 |
| `42c6bdf`: a faster scan, and the short verdict | 4 | 1.7 | 18, by the members' logs | 1.7 | 32, likewise | Under 0.5 |
| `ef0243d`: false disk limits | 2 | 16 | Over 135 | 13 | About 200, after a restart | 7.1 |
| Those fixed, before `ae816e1` | 2 | 6.5; 9.5; 8.0 | 89; 68 | 5.8; 12; 11 | 95; 85 | |

The migration of 0.2.0 on 4 cores took 77 and 1,082 s, or 14x. On `42c6bdf` the same machines took 25 to 31 s for a follower's 5 million,
where 0.2.0 had taken 18 to 28, and about 270 s for the first two followers' 50 million. The hosts' speed moves a single run by half.

## The verdict read the whole index (`e5f812e`)

The search for duplicates was linear, but it ran alone on the leader after all other work, and took a sixth of a unique build.

| Option | |
|---|---|
| Read the table files directly, as the scan does | Not built. It saves a third at best |
| Keep the merge's suspects in the checkpoint, and have apply record each later key | Not built. The record has no bound while a member waits for votes, and costs every write |
| Let any complete member search | Not built. It spreads the cost without lowering it |
| Mark each merged table in which no key repeats, and pass over those | Chosen |

The mark is a property of the file, so there is no new state to keep right through a crash, a failover or a copy. Whatever was
written since the merge lies in other tables or in memory, and is looked up. A compaction removes the mark, and its output is read in full.
The cost follows the writes during the merge and the drain, so it still grows with the data: on a starved leader of 2 cores it is 3 to 11 s.

A job with a limit still reads every entry. Its verdict then lasts as its other phases do, and the fault tests rely on that to strike in it.

Three planted bugs each failed `DuplicatesTest`: leaving out the tables' first keys, leaving out the look-up, and marking every table.

## A build set off compactions (`77526b8`, `ae816e1`)

One member had written 13 GB in compactions three minutes after a load of 5 GB. Its manifest showed three causes.

| Cause | Evidence | Fix |
|---|---|---|
| While a compaction held the oldest small tables, every merge of small tables failed. A build's barriers then left twelve, which set off the next compaction | 2 MB of level 0 rewrote 2 GB | A failed merge drops its oldest table |
| A nearly empty flush ended the pile of small tables | 63 MB in twelve tables rewrote 1 GB | A pile may always reach a 64th of the level below |
| RocksDB 7.8 rewrites a table once more if nothing lies beneath it, only to clear its sequence numbers | Each 129 MB table was compacted alone into its own level | None found. It nearly doubles the first two |

A build of 5 million ends in one round and makes few barriers, so only the larger size paid. The two fixes did not move the time on
2 cores beyond the noise. They show in the bytes: with them, 18 of 20 later builds on a member there wrote little but their runs and index.

A bulk load also leaves up to eleven full tables in level 0, and the first build's barriers bring on their compaction. That is not fixed, and it makes
the first build after a load the slowest.

## A processor quota looked like a capped disk

With the first version of [disk limits](../design/job-pacing.md), all five members limited their jobs to 12 to 80 MB/s on disks that read 1.1 GB/s.
A thread that slept for 2 ms overslept by 12 to 22 ms on a beat of 100 ms, and reads stalled at the same instants: the host was
stopping the whole machine. `234ef24` discounts such pauses, and no limit appeared in two further builds.

## Wrong guesses

- **Extra merge passes.** There were none: 50 million documents make a few hundred runs.
- **Waiting for the disk.** A migration's workers were in disk waits in a few percent of samples, at both sizes.
- **The side buffer.** Its drain took under a second in every build, and 2 to 6 s of a migration's 230 to 440.

## For 2 TB

`tables_bench` showed that each flush, ingest and listing of tables holds RocksDB's lock, and so apply, for a time that grows with the number of
tables. [A later section](#many-tables) has the figures. Tables now double in size at each level (`4d6bd76`). In `storage_bench`, with
6 million invoices, that changed the bytes written for each write from 2,254, 2,923 and 2,363 to 2,141, 3,530 and 1,961: 1% more in all.
Debian builds RocksDB with its assertions on, and its checks of each new list of tables are part of that time.

Whole filters had been chosen by the size of the cache alone. At 1.2 billion documents they take 1.5 GB, and each miss would have loaded half a
megabyte or more. A family now goes back to partitioned filters once its own would fill a quarter of the block cache (`fbb1c85`).

## Release 0.3.0

On `5d82b1b`, with 4 cores. The two sets had different leaders, and the migration rebuilt three indexes.

| | 5 million | 50 million | Ratio |
|---|---|---|---|
| Build, live | 1.7; 2.4; 1.7 s | 24.6; 18.4; 20.9 s | **12.0** |
| Build, on every member | 2.0; 3.0; 2.0 s | 24.7; 18.4; 21.0 s | 10.5 |
| Unique build, live | 2.5; 2.5; 2.5 s | 34.5; 24.2; 23.7 s | 9.6 |
| Migration, once: a majority; every member | 54 s; 97 s | 693 s; 1,152 s | **12.8; 11.9** |
| Migration of one member | 22 to 36 s | 328 to 397 s | **11.7** |
| Peak memory: build; unique; migration | 0.8; 0.8; 1.0 GiB | 1.2; 1.2; 1.9 GiB | **1.5; 1.5; 1.9** |
| Store before the build; before the migration | 0.6; 0.7 GiB | 5.7; 7.4 GiB | 9.9 |
| Peak store: build; unique; migration | 0.7; 0.9; 1.8 GiB | 7.8; 11.1; 16.8 GiB | **11.2; 12.5**; 9.6 |
| Log | 0.9 GiB | 1.1 GiB | 1.3 |
| Open files | 835 | 1,523 | 1.8 |
| A follower's restart, without traffic: after a kill; with a cold cache and no crash mark | 0.5 s; 0.3 s | 1.1 s; 1.2 s | 4.3 at most |
| Answers checked; wrong; failed | 1,865,003; 0; 0 | 13,726,008; 0; 0 | |

The same builds on two cores (`ae816e1`), where this traffic nearly fills the leader. No answer of 9,097,943 was wrong, none failed, and every member passed its audit.

| | 5 million | 50 million | Ratio |
|---|---|---|---|
| Build, live | 6.1; 7.8; 7.0 s | 72; 83; 85 s | **12.0** |
| Build, on every member | 9.2; 8.9; 10.1 s | 124; 83; 131 s | **13.5** |
| Unique build, live | 17.4; 13.9; 8.0 s | 100; 96; 109 s | 7.2 |
| Peak memory | 0.6 GiB | 1.1 GiB | **1.7** |

The smaller unique build varies by 2x, so its ratio says little. One larger one moved leadership, because the leader's copy was 10 s late.

## Release 0.3.1

Five members of 5 cores on one machine, already freeing files [in small steps](../design/migration-pauses.md#discards-on-one-disk), built in 1.0 to 1.5 s at 5 million, and in 14 to 19 s at 50, though the work was 8 s of their cores. The disk was
always busy, half of it with discards: space was freed as fast as the build wrote, and only the larger size had that much waiting. A build no longer
obliges any freeing (`c8e2e28`), and then took 11.2 s, in one run on a quieter machine. Aiming at 256 runs instead of 32 saved 0.1 GiB of memory and took 12.5 s, so it was not kept.

On five machines that commit gave 1.9, 1.5 and 1.9 s against 13.9, 16.1 and 19.0, and for a unique index 1.8, 2.0 and 3.0 s against 22.8, 23.7 and 27.1.
The leader took up to twice as long as a follower, while its host took half a core from it. Two followers migrated in 22 and 25 s at 5 million, and 269 and 280 at 50;
that run was stopped for the next change, and the sets were loaded again for [the figures below](#ten-times-the-documents).

### The compaction that a job brings on

On a capped disk, two members each wrote 18,400 MiB for a migration of 13,900, and took 363 s. A barrier had brought on the compaction that the load left
due, and its result was dropped at the switch.

| Option | |
|---|---|
| Turn compaction off with `SetOptions` | Not built. Each call writes RocksDB's options file, and stops writes meanwhile |
| Compact when a load ends | Not built. It helps only if the job comes late enough |
| Let a large compaction wait, as it begins, until the job ends or traffic has filled four memtables (`289565f`) | Kept. The same members wrote 13,900 MiB and took 314 s |

At first a write stall, or the freeing of dropped data, ended the wait only at the moment when it began. The independent check saw that a job which began
later could then hold the compaction that it needed. Both are now asked about throughout the wait (`73bc7a7`).

## Ten times the documents

Members have 4 cores and default settings, on `028a5b9`. Both sets are on the same machines with the same leader, and take turns at this:

```sh
underway bench --uri URI --documents N --document-bytes 200 --balance --reuse --sessions 512 \
    --rate 10000 --threads 2 --job index,unique --after 5 --no-audit
```

Then each runs `--job migrate`, which also rebuilds one index, and audits every member. That commit held a migration back
[more than 0.3.1 does](../design/migration-pauses.md#smaller-bursts-and-less-slack). Peaks are of the worst member in the worst turn,
and ratios of times are between medians.

| | 5 million | 50 million | Ratio |
|---|---|---|---|
| Build, live | 3.1; 2.4; 1.8 s | 24.6; 26.4; 19.9 s | 10.3 |
| Build, on every member | 3.1; 2.7; 2.4 s | 24.7; 26.4; 20.0 s | 9.1 |
| Unique build, live | 3.1; 3.2; 2.8 s | 28.6; 29.8; 25.0 s | 9.4 |
| Peak memory: build; unique; migration | 1.6; 1.6; 1.7 GiB | 2.0; 2.0; 2.1 GiB | **1.3** |
| Store before a job | 0.6 GiB | 5.7 GiB | 9.9 |
| Peak store: build; unique; migration | 0.7; 0.9; 1.3 GiB | 6.9; 10.2; 12.7 GiB | 9.9; **11.5**; 9.6 |
| Log | 0.9 GiB | 1.1 GiB | 1.3 |
| Open files | 843 | 1,576 | 1.9 |
| A follower's restart, without traffic: after a kill; with a cold cache and no crash mark | 0.5 s; 0.5 s | 1.1 s; 0.9 s | 2.2 at most |
| Answers checked; wrong; failed | 1,815,012; 0; 0 | 10,466,046; 0; 0 | |

Totals matched and every index validated on every member. The longest pause in writes was 48 ms in a build, and 115 in a migration.
Memory includes caches that the load had filled. The store's size leaves out deleted files whose space is still being freed.

The goal is at most 11 times the time, in the same memory. Both builds meet the first, but narrowly: the machines' speed
moves one run by a third. The same turns [twenty minutes earlier](ten-times-the-data.md#release-031) gave 8.4x for the build and 12.1x for the unique one.

| What grows faster, or at all | Measured |
|---|---|
| The unique build's peak store | One member compacted during one build. The other fourteen peaked at 8.8 GiB, or 9.9x |
| Memory | A build adds under 0.1 GiB at 5 million, and at 50 million up to the 512 MiB that jobs may use at any size. Caches fill up to their limits |

On two cores, where this traffic nearly fills the leader, a build of an earlier commit grew [12.0 times](ten-times-the-data.md#release-030).

## Release 0.4.1

### The first try (`a8e933e`)

The method is [as above](#ten-times-the-documents). No answer of 5,919,022 was wrong, and every member validated.

| Until live, s | 5 million | 50 million | Ratio |
|---|---|---|---|
| Build | 2.1; 1.9; 1.6 | 20.9; 20.4; 19.9 | 10.7 |
| Unique build | 3.3; 2.3; 2.2 | 37.2; 22.1; 22.3 | 9.7 |
| Migration, once: a majority; every member | 10.9; 14.6 | 185; 224 | **17; 15** |

The host took an eighth of the leader's time, and at moments most of it. But the quickest follower also took 120 s, and read a flat
100 MB/s for half of that, from a disk that gives over 650. Three of its five workers were asleep.

**An accident passed for a cap.** A job that is bound by its cores moves the same bytes between any two stalls, so the finder of caps sees "the same rate
twice". In a trace, one heavy stall and a slight one 0.7 s later set a limit for a member of four. That costs 15% at first, and much more in a phase that could read faster.
Such a limit rose for two minutes before it lapsed. Without one, three followers took 105 to 121 s.

| Option | |
|---|---|
| Confirm a cap only by heavy or repeated stalls | On paper. Each real cap would stall requests once more |
| Remember the disk's best speed, and doubt a cap far below it | On paper. Caps change, as when a volume's burst ends |
| Lift the limit at once when it has passed the capacity by a fifth, since no stall could then confirm it (`62e699e`) | Kept. It halves the time. In simulation, a minute after a cap is lifted, a job moves over 300 MiB/s, where it moved 133 |

**Documents of 200 bytes get little from column files.** A table holds one in about 90 bytes, and 12% of that has no room for `due`, one of the three indexed fields. So these
builds read whole documents: 110 bytes each from a cold disk, against 17 for a document of 1,670 bytes. The comparison reads the new copy whole too.

### The release

The method is [as above](#ten-times-the-documents), with three migrations of each set: to format 2, back, and to 2 again. Members have 4 cores and 16 GiB.
The network's tunnels run on those cores, and took over one of the leader's. The leader's machine was also among the two slowest.

| `445fefd`, seconds | 5 million | 50 million | Ratio of medians |
|---|---|---|--:|
| Build, live | 2.1; 2.1; 2.1 | 22.2; 15.5; 15.8 | 7.5 |
| Build, on every member | 2.1; 2.3; 2.5 | 26.8; 24.5; 26.6 | **11.6** |
| Unique build, live | 3.0; 3.1; 3.8 | 33.2; 23.4; 23.3 | 7.5 |
| Unique build, on every member | 3.1; 3.1; 3.8 | 39.6; 36.6; 27.5 | **11.8** |
| Migration, a majority | 12.0; 13.9; 12.2 | 111; 96; 130 | 9.1 |
| Migration, a follower: median and range of twelve | 11.9 (5.4-16.7) | 106 (56-182) | 8.9 |
| Migration, the set, which ends with its leader | 16.9; 17.0; 18.3 | 341; 248; 260 | **15.3** |

Three of the six larger builds went live early because the leader handed over to a member that had finished. No smaller one did.
The first two larger migrations ran while 200 other machines were started and loaded.

The guess was that the slow machine explained the set's ratio. So the members were restarted on the final source, with one of the quickest machines as leader. The migrations
came first, to format 1, 2 and 1 in one run of the generator. **The guess was wrong.** The leader also handed over in all six larger builds, and in no smaller one.

| `5469101`, seconds | 5 million | 50 million | Ratio of medians |
|---|---|---|--:|
| Build, live | 2.3; 1.8; 2.4 | 20.7; 17.9; 17.7 | 7.8 |
| Build, on every member | 2.3; 1.8; 2.5 | 28.5; 23.2; 26.8 | **11.7** |
| Unique build, live | 3.5; 2.1; 2.8 | 30.5; 26.5; 24.4 | 9.5 |
| Unique build, on every member | 3.5; 2.6; 2.8 | 42.9; 34.6; 34.3 | **12.4** |
| Migration, a majority | 9.1; 9.6; 7.4 | 108; 137; 90 | **11.8** |
| Migration, a follower: median and range of twelve | 8.9 (6.7-11.5) | 92 (70-145) | 10.4 |
| Migration, the set | 20.0; 14.7; 14.4 | 246; 206; 141 | **14.0** |

**The goal of 11x is met for a live index and for a follower's migration. It is missed for every member's index and for the set's migration.** The leader's machine was about
90% busy where that was sampled, and its job got about one core. Its larger scans mostly wrote 41 to 75 MiB/s, and its smaller ones 91 to 151. The cause was not found. It may be
[the limit for the log's syncs](../design/sync-feedback.md), whose floor is 32 MiB/s, or the share of the cores that falls while requests wait. The limits were not recorded.

| p99 in ms, before → during; range of the turns | Read | Write | Longest write pause, ms |
|---|---|---|---|
| Builds of 50 million, `445fefd` | 4.5-6.7 → 9.2-11 | 10-13 → 21-33 | 24-116 |
| The same, `5469101` | 6.8-11 → 9.1-13 | 9.3-12 → 26-32 | 48-97 |
| Builds of 5 million, `5469101` | 5.3-9.5 → 9.2-12 | 8.1-12 → 25-29 | 23-37 |
| Migrations of 50 million, `445fefd` | 9.3-16 → 12-13 | 12-19 → 24-29 | 46-69 |
| The same, `5469101` | 5.2 → 12-15 | 8.4 → 28-36 | 64-104 |
| Migrations of 5 million, `5469101` | 9.9 → 13-15 | 15 → 30-32 | 38-71 |

Write p99 mostly rises two to four times, which **misses** 1.5x. In the first run the smaller set's p99 was often 30 to 110 ms before its job, just after a run on the larger set. That was not explained.

| Worst member in either run | 5 million | 50 million | Ratio |
|---|---|---|---|
| Peak memory: build; unique; migration | 1.7; 1.8; 2.4 GiB | 2.1; 2.0; 2.7 GiB | 1.2 at most |
| Memory that a job added, of a budget of 512 MiB | 324 MiB | 387 MiB | |
| Store before a build, in the first run | 0.6 GiB | 6.2 GiB | 9.8 |
| Peak store: build; unique; migration | 0.75; 0.85; 1.6 GiB | 8.1; 10.7; 15.3 GiB | 10.8; **12.6**; 9.6 |
| Open files | 866 | 1,647 | 1.9 |
| Oldest checkpoint | 3.0 s | 5.8 s | |

The unique build's peak came in the first turn, beside the compaction that the load had left due. Later ones peaked at 9.2 GiB in that run. A migration's store peaked at 2.1 to 2.4 times its size.
The runs checked 15,672,021 and 12,788,010 answers. None was wrong, no request failed, and every member passed each audit.

## Estimates for 2 TB

**Nothing in this section has been run at this size.** It extends runs that are 24 times
smaller in documents and 200 times smaller in bytes. Expect errors of 2x or more.

The set has five members of 8 cores, and 1.2 billion documents of 1,670 bytes. Peak load is 60,000 writes and 300,000 reads a second,
which is a target. The disk is assumed to move 500 MB/s, reads and writes together, and 10,000 operations a second.

### The same member at a 200th of the size

One idle member of 8 cores, at `681de54`, with 6 million such invoices and one secondary index. Its disk was capped at 500 MB/s each way, and each job began with the
kernel's cache empty and `--cache-mb 512`. A small `--job-memory-mb` makes the member work as it would at 2 TB: a build writes its runs to disk, and a migration needs an extra
merge pass. It also leaves room for fewer workers, so those rows give bytes but overstate time. Builds ran three times, and migrations once each way. The indexes validated afterwards.

| Job | `--job-memory-mb` | Seconds | Processor time, s | Read, MB | Written, MB | Thousands of operations | Peak memory, MiB |
|---|--:|---|---|---|---|---|---|
| Build | 512 | 0.6-0.7 | 2.3-2.5 | 97-98 | 73 | 3 | 255 |
| Build, with runs on disk | 32 | 1.8-2.1 | 2.2-2.6 | 95-97 | 163 | 4 | 117 |
| Migration | 512 | 44; 42 | 121; 119 | 16,800; 16,500 | 15,800; 15,600 | 302; 278 | 446; 538 |
| Migration, with an extra pass | 64 | 125; 115 | 204; 200 | 23,100; 22,800 | 23,100; 23,100 | 740; 662 | 229; 242 |

The build read its runs back from the kernel's cache, which it could not do at 2 TB.

### Jobs

**A build should meet its goal of five minutes at light load, if its fields have columns. A set's migration misses its goal of five hours on this disk, and takes about six.**
It needs 600 MB/s in all. The earlier estimate of five hours forgot that a job leaves 15% of the disk to requests, so that it gets 425 MB/s here.
The estimates assume that time grows as the data does. A busy leader's migration [grew 1.4 to 1.5 times faster than that](#the-release) from 5 to 50 million documents.
Runs in zstd would bring the migration to about 4.7 hours, on paper. A member uses it only on disks of up to 128 MiB/s.

| | Estimate | From |
|---|---|---|
| Store | 1.6 TB | 7.4 GB of tables and 0.8 of column files, times 200 |
| Build, light load | 3 to 4 minutes | A document takes 16 bytes of columns, 15 of runs each way and 12 of index. That is 70 GB, or 165 s. With an extra pass it is 250 s, but about 1,100 runs need none. The work is 0.4 µs, and 0.2 more in so wide a merge: 90 s of 8 cores |
| Build, peak load | 5 to 25 minutes | It gets what requests leave, and at least half a core |
| Build on a field without a column | **1 hour** at light load | It reads the store once. Long strings that compress badly are the first to lose theirs |
| A unique index's verdict | Seconds at light load; about 5 minutes at peak | It looks up what was written since the merge began, and at worst reads the index once, which is about 25 GB |
| Migration of the set, light load | **6 hours**; 4 if the disk moves 500 MB/s each way | With the extra pass a member reads 4.6 TB and writes 4.6. The work is 11 core-hours. All members migrate at once if each has twice the store free, and otherwise take three turns |
| Migration of the set, peak load | 11 hours on one spare core; 2 days with a tenth of the disk | It gets what requests leave. The set waits for its leader, which has the least to spare |
| Column files | 155 to 165 GB | At most 12% of the tables. They are not written, or are removed, when the disk runs short |
| Spare disk for a build | 30 to 65 GB | Runs and index peaked at 27 bytes a document, and 52 for a wider key |
| Spare disk for a migration | 2.4 TB, and up to 250 GB for each hour at peak | A member wants 1.5 times the store free before it begins, and used 1.2 to 1.4. The side buffer holds each changed document once |
| Memory | `--cache-mb` and about 1.5 GiB | Jobs share a fixed budget, and memtables have a limit |
| `--cache-mb` | 32,768 or more | A third is for blocks. Table indexes and filters take 5.5 bytes a document in format 1 and 7.2 in format 2, so 7 to 9 GB |

### Outages

The rates of replay are from [runs](../design/catch-up.md#at-peak) of under a minute, at 43,000 to
60,000 writes a second. They were not repeated on this release.

| | Estimate | From |
|---|---|---|
| Log | Up to 105 MB/s at peak | Each write carries its whole document |
| Outage that the log covers, by default | 11 minutes at peak; 2 hours at a tenth of it | The log grows to 64 GiB, given 320 GiB of free disk. Set `--log-retention-mb` for more |
| Catch-up after such an outage, at peak | 2 to 5 minutes | 39 million writes, replayed at 190,000 to 450,000 a second while more arrive |
| Catch-up past retention, at peak | 2 to 2.5 hours | 93 minutes at `--copy-rate-mb` 256, then the replay of 335 million writes. It needs 375 MB/s of network and disk |
| Spare disk for that catch-up | 2.1 TB | The copy and 590 GB of spooled log, beside the old store |
| Spare disk on its donor | Up to 1.5 TB | Files that are compacted away stay until they have been copied |
| Restart | A few seconds | It reads under 110 MiB of log, replays up to 384 MiB, and opens many tables in under a second |

A disk of 6 TB covers the store, the log, and either a copy or a migration that meets a few hours of peak.

### What stays bounded

| | At 2 TB |
|---|---|
| Merge fan-in | 2,048 runs. A migration makes about 40,000, and rewrites each byte about once before the final merge. `RunSet.StaysSmallThroughTwoTerabytes` checks that |
| A job's checkpoint | About 3 MB late in a scan, written every 3 s |
| A job's open files | A few for each worker |
| The store's tables | About 4,000, since they double in size at each level. A migration leaves 8,000 to 20,000, until compactions rewrite them: each worker ends one at 256 MiB, or with its round of 3 s |
| The store's open files | At most half of the process's limit |
| The log's open files | 1,024 at 64 GiB, and 9,000 at the end of a copy at peak. Allow the process 65,536 or more in all |
| Table indexes | Partitioned, and held in the block cache. Their top levels, which stay there, take about 30 MB |
| Filters | In the block cache too. New ones are partitioned once whole ones would fill a quarter of it |
| Work that a fault costs a copy | 16 MiB, if its donor is back within 10 minutes. A younger copy waits only as long as it has run |

### Many tables

Some of RocksDB's work holds up apply for a time that grows with the number of tables. This was measured, on tables of one entry each:

```sh
make programs && cmake --build build --target tables_bench && TMPDIR=/a/disk build/tables_bench --tables 4000
```

| ms, range of three runs | 100 tables | 4,000 | 10,000 | 25,000 |
|---|--:|--:|--:|--:|
| Opening the store | 113-125 | 163-194 | 263-336 | 468-696 |
| Linking it for a copy or a backup | 38-53 | 151-159 | 353-376 | 698-941 |
| Longest write meanwhile | 1-4 | 3-5 | 9-10 | 34-49 |
| Longest write during 20 ingests | 11-17 | 7-8 | 14-17 | 29-35 |
| During 20 flushes | 1-6 | 4-6 | 10-12 | 25-35 |
| While a scan lists the tables | Under 1 | 5-28 | 21-**60** | **103-205** |

These ran at `445fefd`, on an idle AMD EPYC virtual machine of 8 cores. A flush used to pause writes for 15 to 35 ms at 4,000 tables, and 189 at 25,000, until
[a large family stopped merging its small tables](../design/storage-tuning.md#flushes-among-thousands-of-tables). A scan, for a job or a query, lists the tables again only if they have changed.

### What does not hold up

| Limit | At 2 TB | What to do |
|---|---|---|
| A migration merges most of its runs twice | That is 30% of its bytes, and the reason that it misses five hours | Give it a disk of 600 MB/s or more |
| The first scan after a flush pauses writes, for longer with more tables | Under 30 ms at 4,000 tables. After a migration it can be 20 to 200 ms, until compactions have rewritten its tables. A slow migration leaves more of them | Give a migration room on the disk. Not fixed |
| A copy starts over if its donor stays away, since members' files differ | Up to 93 minutes are lost | Bring the donor back within 10 minutes |
| A copy ends only if one connection outruns the log | That is 105 MB/s at peak. Only loopback has shown a copy keeping up, with about half of that | On a slower network, replace members off peak |
| Requests on a saturated disk can notice a job | Data far larger than memory makes that likely: see pacing | Give the disk room, or migrate off peak |
