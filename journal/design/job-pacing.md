# Pacing a job

A build wants every core and the whole disk, and requests must not notice. Unpaced, it raised read p99 eightfold.
[The manual](../../docs/jobs.md#sharing-the-machine) describes the result.

## One scheduler (0.4.0)

The sections after this one describe 0.3.1, whose parts this design replaced.

### The problem

At 120,000 operations a second on five members of four cores, a build raised read p99 from about 3 ms to 75, and write p99 from 18 to 187. Its floor was
four workers, and one hungry worker lifted all of them out of the idle class for a second. Without `CAP_SYS_NICE` they never entered it.

**Roofline.** The leader's requests use 2.1 to 2.3 of its four cores, and upkeep 0.3 to 1.3. That leaves a job about 1.3. A build of 4 to 7 million invoices
cost 6.2 to 8.1 core-seconds from rows and costs 1.9 to 2.9 from columns. So the bound was about 5 s, and is now 1.5 to 2.2.

### Where a job's slices run

Each cell is one build, as *before → during*, on a quiet 32-core machine. One set ran the ways in turn, so the collection grew from 4 to about 7 million invoices, and
compactions came and went. These builds read rows. The ways were switches on the code of `291ccfc`, and the cooperative one is kept in `233fba9`.

| Way | Live after, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| **On the network loops**, as fibers, whenever a loop finds no event | 4.6; 5.3 | 19 → 9.3; 4.2 → 19 | 14 → 20; 52 → 125 |
| Threads in the usual class that yield every 0.2 ms, and take all spare time | 3.2; 3.5 | 1.6 → 21; 2.0 → 14 | 8.3 → 336; 4.9 → 150 |
| The same, sleeping instead of yielding | 5.0; 5.2 | 3.2 → 22; 35 → 17 | 7.7 → 332; 15 → 137 |
| The same at nice 10 | 7.5; 4.2 | 7.4 → 72; 2.2 → 72 | 43 → 287; 12 → 201 |
| The same at nice 19 | 4.1; 6.1 | 4.8 → 12; 2.1 → 16 | 26 → 89; 22 → 270 |
| The usual class, leaving requests 15% of headroom | 4.6; 4.7 | 2.1 → 25; 1.8 → 8.3 | 7.4 → 55; 6.3 → 34 |
| The same with feedback | 16.5; 7.3; 6.7 | 7.2 → 9.1; 2.2 → 5.3; 29 → 2.6 | 28 → 27; 11 → 28; 15 → 17 |
| **Threads in the idle class**, upkeep too | 13.9; 13.3; 9.6 | 5.1 → 6.2; 4.5 → 3.6; 32 → 4.7 | 12 → 15; 9.5 → 11; 16 → 9.6 |
| Only jobs in the idle class, with the usual class at the disk (`2418602`), in calm spells | 8.9; 9.3 | 1.8 → 2.8; 3.4 → 3.3 | 6.4 → 9.9; 42 → 22 |
| The same beside heavy compaction | 15.0; 9.1 | 10 → 19; 7.0 → 13 | 109 → 287; 20 → 299 |

The first guess was that a budget and short slices would make kernel priorities unnecessary. It was wrong. With job threads in the usual class, at any nice value, the leader's
network threads waited for a core 0.6 to 1.3 seconds a second, against 0.2 to 0.3 before; with the idle class, 0.2. The likely cause is that only the idle class makes a core
count as free when the kernel places a woken thread. On the loops a slice cannot be interrupted, and the loops never sleep, so they compete with apply and consensus. That way
also has to move a fiber back to a thread for each file operation. It was faster, but its worse p99 passed 1.5x in one run of two. Threads in the idle class stayed.

Pinning one worker to each core (9.6 and 11.5 s), and not yielding in the idle class (7.6 and 10.1 s), gained nothing.

**No privilege.** Any thread may enter the idle class; only leaving needs a right. So workers last one round and never have to leave. RocksDB's threads last for ever, so
upkeep stays in the usual class under a budget. The thread that waits for a round also watches it for starvation, so there is no watcher thread.

**Inversions.** A step never runs in the idle class, and is never paced. The idle class brings the disk's idle class with it, which `mq-deadline` does not serve while a log
is busy, so workers ask for the lowest ordinary level. A worker that finds damage hands the restart to the round's thread, since the class survives `exec`.

**Three mistakes found by measuring.**

- Starvation was declared after 120 ms, and upkeep that had fallen behind had no limit. Together they put everything in the usual class, and write p99 reached 1.4 s. Now it
  takes half a second, and urgent upkeep has a third of the cores or what is spare (`7baf68b`).
- Two barriers in a row passed for falling behind, so nearly every job ended the postponement of compactions (`df3107e`).
- Feedback at one slow request in a hundred held builds on noisy two-core machines at a quarter of their share, with 40% of the cores idle. It is now one in 25 (`9ad24d1`).

### A control without the disk

Write p99 still rose in a build, and the suspect was log syncs behind five members' writes. With all data in a memory file system the normal p99 fell
(to 3-5 ms) but the rise stayed: 2x to 9x for writes, and 3x to 6x for reads ([figures](#release-040-at-peak)). So the disk is not
the whole cause. Not yet separated: the side buffer's cost to apply, the flushes that a job's barriers force, and the drain's steps.

### The disk without a beat

0.3.1 recognised a cap by stalls that end 100 ms apart, which serves only that kind. Now a stated cap is read from the control group, and any other is found from two facts
together: requests are slow at the disk, and background transfers stall. In simulation (`tests/unit/runtime/disk_policy_test.cc`), over two minutes:

| Disk | The job's MiB/s | Sync p99, ms (0.6 alone) |
|---|--:|--:|
| 4; 16; 64; 125; 300 MiB/s, in beats | 3.2; 14; 58; 114; 273 | 14; 0.5; 0.6; 0.6; 0.6 |
| 200; 500; 1,000 operations a second, in beats, of which the log takes 100 | 22; 89; 201 | **55**; 0.9; 0.6 |
| 64 MiB/s; 400 operations a second, smooth | 57; 52 | 4.5; 14 |

The first version took any two slight stalls for a cap. On an uncapped disk that five members shared, a build then took 21 s. Slight stalls now count only near a capacity
that was found before, and a capacity found once lapses in two seconds. Small transfers keep a slow disk's queue short but waste a cap on operations, so they are tried
only under 20 MiB/s, and given up if the capacity falls with them.

Real disks are less regular. One member with 3 million invoices on two cores, at 300 operations a second, on `2418602`, which had not seen the caps because they were set
after its start. Two machines each:

| A migration | Seconds | Write p99 before → during, ms |
|---|---|---|
| 64 MiB/s, 0.3.1 | 102; 79 | 4.5 → 11; 3.6 → 4.1 |
| 64 MiB/s, cap not stated | 78; 97 | 5.1 → **40**; 4.7 → **74** |
| 800 operations a second, 0.3.1 | 86; 91 | 2.9 → 53; 4.4 → 36 |
| 800 operations a second, cap not stated | 89; **243** | 4.6 → 55; 7.9 → 29 |

So on a cap with a beat, the beat was the better evidence. A job's writes come in bursts with pauses, and a capacity found during one burst lapses or drifts before the next.
`7baf68b` reads the caps again every three seconds, and `090b23b` tried to hold a capacity longer, which cost a smooth disk too much and was taken back.

That release was not measured on a capped disk again. [The next design](disk-capacity.md) replaced this one.

### Where it stands

[The paired runs](#release-040-at-peak) meet the target for reads in two of three, and miss it for writes and for time. Each began 15 s after a load of
4 million invoices. Builds later in a set's life did better: 3.2, 3.8 and 5.2 s, with write p99 at 1.1x, 0.8x and 2.9x (the table below).

- **Time.** A build needs 1.9 to 2.9 core-seconds, and the leader's workers got 0.6 to 0.9 of a core while they ran. Requests still use 2.1 to 2.3 cores. In the slowest
  build of that table, 6.6 of 13.2 s lay between and after the rounds, where a job waits for flushes and ingests.
- **Writes.** In the first paired run their median rose from 2 to 14 ms while reads were unchanged and apply did not lag. That points at the log's syncs on the one shared
  disk, behind five members' flushes and compactions, and not at cores. No trace confirms it. Upkeep is paced now, so a load may also leave more of it undone than it did.
- Two of the three paired runs saw one election between the start of the load and the end of the build, and 0.3.1 none. Its cause was not found.

The next things to try are a build that needs no flush at its start, and a control with a disk for each member.

### The remaining mechanisms, each alone

Builds from columns at 120,000 operations a second, on `99e77f7` with a switch, in turn on one growing set:

| | Live after, s | Read p99, ms | Write p99, ms | Longest write pause during, ms |
|---|---|---|---|---|
| All on | 3.2; 13.2; 3.8; 5.2 | 2.2 → 2.6; 2.4 → 5.2; 24 → 3.3; 2.3 → 3.0 | 7.8 → 8.3; 27 → 231; 13 → 11; 8.6 → 25 | 8; 48; 10; 13 |
| No limit on the disk | 10.1; 3.0 | 3.8 → 5.5; 1.8 → 1.6 | 21 → 64; 6.8 → 7.3 | 100; 8 |
| No page warmer | 7.6; 5.5 | 3.5 → 2.8; 1.7 → 2.8 | 37 → 25; 16 → 14 | 27; 13 |
| Files freed at once | 3.9; 5.8 | 1.5 → 2.5; 2.1 → 3.4 | 8.3 → 14; 16 → 32 | 25; 16 |

Compactions move these figures more than any switch does, so two runs decide little. Write p99 before the build was on the high side without the warmer, and it rose 1.7x and 2x
without the shredder. Both stayed. The search for a beat and the watch for a paused machine were deleted. Locking the code in memory, and dropping a cold migration's pages,
matter only when the data is larger than memory, and were not measured again.
[Later runs](mechanisms.md) measured each alone, and two were deleted.

The parts that were replaced had 1,821 lines, and the scheduler with its file wrappers has 1,553, including what reads the control groups. An idle member on one core has 18
threads. What is left above a dozen is one thread for each of six periodic chores.

## Feedback or operating-system priorities

**Priorities for the cores, feedback for the disk.** The idle class costs a job no speed and removes many waits for a core. It does
nothing for a log sync that queues behind the job's writes, and there only working less helps.

### First round: yielding won

Five members of 3 cores on one machine, 4 million invoices, 15,000 operations a second; medians of three runs. Before the build, p99
was 0.7 to 0.8 ms for reads and 1.6 to 2.1 ms for writes.

| Commit | Way | Live after, s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| `cb9f10c` | None (two runs) | 3.3 | 6.6 | 10.2 |
| | Feedback on p99, by sleeping | 17.6 | 3.6 | 14.7 |
| | `SCHED_IDLE` | 5.0 | 3.3 | 12.0 |
| | `sched_yield` in the scan and merge | 4.7 | 5.3 | 13.8 |
| `49b57de` | Yields everywhere: sorts, flushes and compactions too | 3.2 | 1.7 | 6.2 |
| | The same, and nice 10 | 4.2 | 1.5 | 10.6 |
| | The same, and `SCHED_IDLE` | 4.1 | 1.3 | 7.7 |

Yielding stayed because it needs no privilege and cannot starve. It missed the target, and nothing showed why.

### Second round: a trace

A BPF program on `sched_switch` recorded each time that a network, apply, log or consensus thread waited over 1.5 ms for a core, or
3 ms for the disk or a lock. Three members of 8 cores on one machine, 1.5 million invoices, 40,000 operations a second, a build and
then a migration, on `9231320` with a switch for the class. Each row is one run, with feedback on. Odd rows migrate to format 2
and even rows back, which may favour the even ones.

| Workers | Waits for a core, ms a second | Build: s; read and write p99 over normal | Migration: the same, worst 10 s |
|---|---|---|---|
| Yield | 90 | 1.2; 4.3x, 6.2x | 25; 7.0x, 2.9x |
| Yield, idle class | 13 | 0.9; 2.0x, 1.5x | 21; 1.9x, 2.0x |
| Yield | 25 | 1.2; 3.7x, 3.4x | 31; 2.2x, 1.9x |
| Yield, idle class | 20 | 3.3; 2.3x, 2.0x | 23; 1.2x, 1.4x |
| Yield | 27 | 1.2; 3.4x, 3.6x | 31; 3.1x, 5.7x |
| Yield, files freed at once; the job got only 1.2 cores | 10 | 2.4; 1.4x, 2.3x | 40; 1.9x, 3.2x |

Waits are summed over the members' listed causes. In the first run requests mostly waited behind *other requests*: yielding workers make
every core look busy, so the kernel stacks woken threads on one. `7e017e8` took the idle class, with a watcher for its two dangers, starving and
holding a lock. A second series on that machine was spoilt by its host, and neither confirms nor contradicts this one.

Feedback alone was tried again in `ebb825d` and `f55a35f`. A build took 9.6 s where the first version took 2.0, for a read p99 of 1.4x instead of
2.7x (one run each, on a busy machine). So a build is held back only for the disk, and a migration, which nobody waits for, always.

## What else requests waited for

| Cause | Evidence | Cure |
|---|---|---|
| Unlinking tables | 10 to 90 ms each. Without the cure, four of a migration's five worst seconds had one, with write p99 at 7 to 18 ms against 1.8 | Truncate in steps, `5668ca6` |
| A flush for every checkpoint | Bursts of slow requests | Checkpoints are a file, `ee8605e` |
| Time in the socket | Clients saw a read p99 of 67 ms while the member saw nothing and raised the allowance | Sample the kernel's receive stamps, `ebb825d` |
| All eight cores busy | The leader's threads stood still for 9 to 15 ms at a time, with 6% steal, even on idle cores | A build starts on half, `5c78916` |
| First touch of a huge page | 7 to 15 ms on these machines, in sort buffers and in drain steps that hold up apply | Small pages, `cd1d64a`; touch first, `e64f9b9` |

Suspects that were cleared: an ingest takes 10 to 20 ms, but nearly all before it stops writes; and the cold cache after a switch does
not show in p99.

## The controller

On a disk capped at 200 MiB/s, a migration under 1,500 requests a second, two runs each:

| Way | Seconds | Write p99, ms | Longest pause, ms |
|---|---|---|---|
| No feedback (`49b57de`) | 37; 33 | 1,769; 639 | 814; 496 |
| Back off when p99 passes 1.5 times normal plus 10 ms | 39; 39 | 248; 303 | 201; 300 |
| The same, and each file keeps 256 KiB in flight (`ba65a1d`) | 36; 36 | 24; 28 | 63; 53 |

That controller rested every worker for the same share of the time, so all still ran at once, each with megabytes of read-ahead. At
6 MiB/s the scan took nearly the whole disk. `ebb825d` counts workers instead, sizes their I/O by the count, and aims at 1.2 times
normal. A tight target brought three faults, each of which throttled a job for nothing:

- **Noise.** On a busy machine over 1% of requests are slow without any job. A migration sat at a hundredth of a core and took 325 s
  instead of 10. The floor now sinks only if the job's own I/O stalls (`f55a35f`), and slow requests count against their share before
  the job (`ddbc57c`).
- **No way up.** The allowance grew only in ticks in which the job had worked, which at the floor are few, and shrank in all (`9871082`).
- **A floor that decayed.** Letting builds yield after some seconds made long ones three times slower for each document (`ddbc57c`).

On one or two noisy cores a migration still sat at its floor, an eighth of them, so the floor is at least one worker (`e9a9470`).

On saturated cores a build's floor of half the cores put members seconds behind. It now drops to a migration's floor while most requests
wait over 10 ms in the socket.

## A capped disk

With the allowance alone, on a disk capped at 64 MiB/s, a build took 142 s and read p99 rose from 5 to 81 ms (`35c9303`). A migration took
404 to 414 s, twice its bound, and p99 rose from 4.5 to 46 ms (`e9a9470`). Those were three members. The controller found the cap only by passing it.

### What the cap is

Direct reads at a steady rate, in 128 KiB, with another thread reading 8 KiB at random, 5 s each:

| Offered, MiB/s | 0 | 55 | 62 | 66 | 200 |
|---|---|---|---|---|---|
| The small reads' p99, ms | 0.44 | 0.27 | 0.46 | 15 | 79 |

The disk passes 6.4 MiB at full speed and then nothing until the next tenth of a second; after a rest it passes twice that. Writes and syncs do
the same, and neither direction delays the other. Bursts of 2 MiB at 55 MiB/s did little harm. So the rate matters, and the queue's depth hardly does.

### Finding it

One member on one core, 10 million invoices, 330 operations a second, several machines side by side. Normal p99 is 3 to 5 ms for reads.
The machines differ by about a third in speed, so compare ranges. Some rows were steps towards a commit.

| Way | Build, s | Migration, s | What went wrong |
|---|---|---|---|
| The allowance alone (0.2.0) | about 145 | 393 | Read p99 of 71 and 81 ms in the worst ten seconds |
| A limit in bytes, cut at every stall | 116-121 | 395 or more | Stalls of 3 to 15 ms that the host causes drove it down to 12 MiB/s |
| Only repeated stalls lower it | 110-120 | 277-385 | One long stall still sent the allowance to 1% for 15 s |
| The allowance leaves a limited disk alone (`8e29b0c`) | 105-114 | 274-359 | **On uncapped, shared disks** noise kept confirming a false limit: builds of 3 s took 7 to 37 |
| Exempt a build's writes (`6b6eea9`) | | | Migrations were still exposed; reverted |
| Count only stalls that end 100 ms apart (`35b9a4b`) | 117-120 | 269-293, and one unfinished after 300 | The limit lapsed in the merge. **A host's quota of processor time has the same beat**: uncapped builds of 25 s took 135 |
| Keep the limit, and raise it only while it is used (`493acd7`) | 117-122 | 266-286, and one unfinished after 290 | |
| Ignore stalls during which a sleeping thread is late too (`234ef24`) | 120 | | No limit in two cold builds on five uncapped machines under such a quota |
| Disbelieve a cap under a quarter of the job's peak (`5d82b1b`) | | | Before it, at 5 MiB/s with cold reads, a build crawled for four minutes and took 305 s (`35b9a4b`), or 157 s (`234ef24`); 0.2.0 took 70 to 90 under another load. The cure was checked only in simulation: 0.4 to 1.7 MiB/s |

Old and new in turn on one such machine, a build, three times each:

| | Seconds | Read p99 in the worst ten seconds, ms | Write p99, likewise | Longest write pause, ms |
|---|---|---|---|---|
| 0.2.0 | 141, 139, 142 | 71, 59, 70 | 66, 63, 66 | 48, 92, 70 |
| `5d82b1b` | 124, 116, 119 | 30, 11, 10 | 32, 13, 15 | 85, 35, 28 |

The lesson is that a stall is poor evidence. Three controllers that weighed stalls by length or frequency were each fooled by some noise, and each passed
its simulation first. The beat is exact to a millisecond or two, and the bytes between two beats are the cap itself, so most of the estimating went away.
The price is that it serves only this kind of cap.

Other choices:

- **Time asleep, not time passed.** A worker in the idle class often waits longer for a core than for the disk, so the kernel's count of that is subtracted.
- **Under a limit, read-ahead and write-back are waited for.** Otherwise a merge's 64 MiB of read-ahead would hide a stall for a second.
- **Turns, not a write-back thread.** Two workers that spill at the same moment overlap nothing. Short spills, half a turn apart, took the scan from
  29 to about 50 MiB/s each way, together with the limit. Deferring the sync would have changed what a finished run promises.
- **No slow start.** It would avoid the first long stall, but to keep that under 50 ms the rate may grow only a quarter each beat, which costs a fast disk seconds.
- **No limit between jobs.** It would cure [compactions on a slow disk](../runs/scale-runs.md#compaction-does-not-yield-the-disk), but a false one would then threaten peak throughput. Not tried.

### What else requests waited for

| Cause | Evidence | Cure |
|---|---|---|
| The kernel reclaiming the job's pages | `kswapd` held the core for over 1 ms 19 to 42 times in ten seconds of a scan | Drop them behind the job. A build's typical read p99 on three machines: 5.8 to 4.7, 4.5 to 3.6, 3.6 to 3.2 ms, one pair each |
| The kernel's read-ahead, 8 MiB on these machines | Stalls of 65 to 89 ms during a compaction | A compaction's hint is ignored; it has its own |
| The same, for the program's own code | A network thread read 8 MiB at once | Lock the pages that have been used. Its effect was not measured alone |
| Copying a binary to the machine | One pause of 200 ms about a minute later, in every run, old and new | None needed: sync before measuring |

### Not solved: a host's quota of processor time

[Five members](#five-members-on-capped-disks) fared worse than one. Replication and the network take more of the single core, a job fills the rest, and the host
then stops the whole machine. An earlier run of five on `35b9a4b`, on the machines that later ran no job, built in 122 s with a worst p99 of 15 ms for reads
and 24 for writes, against 6 and 9 before. Its followers migrated in 317, 359 and 602 s.

The member already detects those stops. Resting the job for as long as they last is the next thing to try; it would make a migration on one core slower still.
A status command and a probe ran on every machine late in the leaders' turns, and other programs on the machines read up to 25 MiB at once now and then. Neither was
taken out of the figures.

Handing leadership to a member that has migrated was not tried.

## Five members on capped disks

Each member has its own machine, 6.8 GiB of data, and a disk capped at 64 MiB/s each way.

```sh
underway bench --uri URI --documents 10000000 --reuse --balance --rate 600 --threads 1 --sessions 128 \
    --warm-up 20 --seconds 120 --job index --after 30
```

The *bound* is the time that a member's reads and writes take, both at once, in the 63 MiB/s that the traffic leaves.

**On one core and 4 GiB** (`5d82b1b`, before columns and the scheduler), cells list three sets. A fourth ran the same traffic at the same time for 20 minutes, with no job.

| One core | Build | No job |
|---|---|---|
| A member reads; writes, MiB | 6,650; 270 | |
| The bound | 105 s | |
| Seconds | Live after 120, 121, 126; on every member after 126, 124, 131 | |
| Over the bound | 1.14x to 1.20x; 1.18x to 1.24x | |
| Normal read p99, ms | 7.7, 7.8, 7.8 | 7.5 |
| In the worst 10 s | **20, 21, 25** | 15 |
| Normal write p99, ms | 12, 19, 15 | 15 |
| In the worst 10 s | **41, 38, 38** | 29 |
| Longest write pause, ms | **57, 59, 56** | 74 |
| Longest apply lag, ms | 5, 1, 16 | 27 |

No request failed and no answer was wrong. The first set was also audited, and passed.

The build meets its goal of 1.3x. **It does not keep p99 within 1.5 times normal, or pauses under 50 ms**; on these machines the set without a job
does not either.

## Release 0.4.0 at peak

Five members of 4 cores share one 32-core AMD EPYC virtual machine and its disk. Releases ran in turn, each time on a freshly loaded set.
Cells give the ten seconds before the build, and then the build. No request failed, and every audit passed.

```sh
tools/peak.py build --rate 120000 --cores 4 --documents 4000000 --seconds 10
```

| | Live after, s | Read p99, ms | Write p99, ms | Longest write pause, ms |
|---|--:|---|---|---|
| 0.3.1 | 4.2 | 8.7 → 852 | 25 → 254 | 9 → 25 |
| | 9.8 | 4.0 → 20 | 8.1 → 201 | 6 → 34 |
| | 5.7 | 11 → 60 | 18 → 471 | 47 → 35 |
| 0.4.0 (`2485192`) | 4.8 | 2.0 → 2.2 | 9.6 → **162** | 10 → 24 |
| Without `CAP_SYS_NICE` | 7.6 | 2.8 → 3.3 | 32 → **126** | 19 → **70** |
| Likewise | 7.9 | 2.2 → **5.8** | 109 → **182** | 50 → **103** |
| Likewise, a unique index after the first build | 7.4 | 2.2 → 2.5 | 7.7 → **18** | 7 → 7 |

The shared disk explains the level of write p99, but not its rise. On another such machine, with all data in a memory file system, three builds on one
set were live after 2.9, 3.6 and 5.7 s. Read p99 went from 0.6-0.7 ms to 1.7-4.0, and write p99 from 2.8-5.2 to 10-25. On that machine's disk, two builds took
3.5 and 3.0 s, and write p99 went from 46 to 73 and from 15 to 43.

In one more build the leader was killed. Writes resumed after 1.8 s, the index was live after 9.7 s, and p99 was back to normal after 6 s.

## The policy's thresholds in release 0.4.0

A wait is *slow* if it is a quarter longer than the p99 without background work, plus 0.5 ms. Upkeep has *fallen behind* when a memtable fills
during a flush, or level 0 has 20 tables.

### Cores

Background work runs in slices of 0.2 ms. After each slice it sleeps if it is ahead of its share, and otherwise offers its core. Under a quota,
the whole process aims at 90% of it, because a process that uses up its quota is stopped with its requests.

A job's workers also run in Linux's idle class. The kernel counts their cores as free, and gives one to a request at once.

While more than one request in 25 is slow in its socket, or apply lags by over 100 ms, jobs and other upkeep get less, down to a quarter
of their share.

On cores that are always full, the idle class would get almost nothing. After half a second of that, jobs run in the usual class for ten seconds,
at a quarter of their share or at their floor. With `CAP_SYS_NICE` or `ulimit -e 20`, which the packaged service has, the workers change class at
once. Without, they first write out what they hold, which on such cores can take minutes, and new workers follow.

### The disk

- Background work reads and writes 256 KiB at a time and keeps little in flight, so a request waits behind little.
- Deleted tables and runs give back their space in steps of 128 KiB, as fast as flushes, compactions and migrations take new space.
  Otherwise the pace is 8 MiB/s, or a 900th of what waits if that is more. So `df` trails `du` by about a quarter of an hour after a job or
  a drop. With under 2 GiB free they go at once.
- A compaction larger than a memtable does not begin until the member's jobs end. It stops waiting once traffic has written four memtables,
  upkeep has fallen behind, or dropped data is to be freed.

### Limits on transfers

A slow or capped disk makes requests wait behind background transfers. So the scheduler limits those, for reads and for writes separately, while
requests use the disk. Reads from the kernel's cache are free, and upkeep that has fallen behind passes the limit.

- If the control group states a cap, the limit is at most 86% of it.
- When requests are slow at the disk and background transfers stall too, the scheduler takes what those transfers moved as the disk's spare
  capacity, and sets the limit to 86% of that. This works whether the cap is on bytes or on operations, and whether or not it is stated.
- The limit then rises until the disk queues again. If that never happens, the limit is gone in two seconds. Each time that the same capacity
  is found, it rises more slowly, until a test comes about every 30 seconds.
- Others may fill the disk however little a job does. So the capacity is never taken to be under a quarter of what the job has lately reached.
- Under 20 MiB/s, transfers are 32 KiB, unless the cap is on operations.

The metrics `underway_background_read_limit_bytes` and `underway_background_write_limit_bytes` give the last limits, or 0.
`underway_request_wait_seconds`, `underway_log_sync_seconds` and `underway_table_read_seconds` are the three waits.

Its weak points:

- A cap that is not stated is found by meeting it, with stalls of up to 0.1 s, and may be lost again between a job's bursts of writes. On such a disk of
  64 MiB/s a migration raised write p99 from 5 ms to 40 and 74, where 0.3.1 kept it under 11.
- Under a cap on operations, the syncs of a job's files and of the log cost more than their bytes show, and writes still notice a migration.
- A host's quota for a virtual machine is not visible inside it. The scheduler sees only that requests wait.

### Memory

A migration drops from the kernel's cache the tables that it had to read from the disk. If most of its input comes from there, it also drops its
runs and its new tables, which would push out what requests need. So a collection that was in memory stays there, and another is cold after the
switch. Under a limit on reads, a build too drops the tables that it read from the disk.

A scan keeps its sort buffers from round to round, and the merge gives them back 32 MiB a round. A virtual machine that hands freed memory
back to its host then pauses less.

A member locks its own code in memory as it uses it, up to 25 MiB, since the kernel would read megabytes to bring back one page. That needs
`CAP_IPC_LOCK` or a larger `ulimit -l`, which the packaged service has.

## A shortage that passed before it was used

Without `CAP_SYS_NICE`, starved workers cannot leave the idle class. They end, and the next ones start in the usual class. Since `705aeab` a first shortage counts for one second,
and it was counted from when the workers were told to end. On a full core they can take longer than that, so the next ones started in the idle class again. A unit test showed it
under the thread sanitizer. The second now begins when they have ended. This may be why [one member needed 33 s](../runs/builds-at-peak.md#release-041) for a build, but that was not checked.
