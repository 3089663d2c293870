# Pacing a job

A build wants every core and the whole disk, and requests must not notice. Unpaced, it raised read p99 eightfold.
[docs/pacing.md](../docs/pacing.md) describes the result.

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
- **No limit between jobs.** It would cure [compactions on a slow disk](scale-runs.md#compaction-does-not-yield-the-disk), but a false one would then threaten peak throughput. Not tried.

### What else requests waited for

| Cause | Evidence | Cure |
|---|---|---|
| The kernel reclaiming the job's pages | `kswapd` held the core for over 1 ms 19 to 42 times in ten seconds of a scan | Drop them behind the job. A build's typical read p99 on three machines: 5.8 to 4.7, 4.5 to 3.6, 3.6 to 3.2 ms, one pair each |
| The kernel's read-ahead, 8 MiB on these machines | Stalls of 65 to 89 ms during a compaction | A compaction's hint is ignored; it has its own |
| The same, for the program's own code | A network thread read 8 MiB at once | Lock the pages that have been used. Its effect was not measured alone |
| Copying a binary to the machine | One pause of 200 ms about a minute later, in every run, old and new | None needed: sync before measuring |

### Not solved: a host's quota of processor time

[Five members](../docs/jobs.md#on-a-capped-disk) fared worse than one. Replication and the network take more of the single core, a job fills the rest, and the host
then stops the whole machine. An earlier run of five on `35b9a4b`, on the machines that later ran no job, built in 122 s with a worst p99 of 15 ms for reads
and 24 for writes, against 6 and 9 before. Its followers migrated in 317, 359 and 602 s.

The member already detects those stops. Resting the job for as long as they last is the next thing to try; it would make a migration on one core slower still.
A status command and a probe ran on every machine late in the leaders' turns, and other programs on the machines read up to 25 MiB at once now and then. Neither was
taken out of the figures.

Handing leadership to a member that has migrated was not tried.
