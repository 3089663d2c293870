# Builds at peak traffic

All figures are from five members of 4 cores on one 32-core virtual machine with one disk, 4 million invoices and 120,000 operations a
second. Six other cores were often busy with other work, so only runs that alternate compare well.

## The problem

In 0.4.0 a build was live after 2.6 to 7.9 s, and write p99 rose two to seventeen times. Cores and disk had both been blamed, with no trace.
So the kernel's events for the disk and the scheduler were summed every 250 ms, by thread, through one build of 3.1 s:

| All five members | Core-seconds | Written, MB |
|---|--:|--:|
| The build's workers | 9 | 230 |
| Flushes that its three barriers forced | 4.5 | 590 |
| Merges of the small tables that those left | 4.4 | 560 |

A log sync took 0.4 ms before, and 1.0 to 2.2 ms then. **The build's barriers cost as much as the build, and wrote five times as much.**

The trace also showed request threads waiting over 1.5 ms for a core. Almost none of that was behind a job's worker (26 ms of about 1,900).
It was behind each other. A core that runs an idle-class thread never goes idle, so it does not pull a thread that waits on its neighbour.

## The roofline

A member needs about 1.1 core-seconds for the build, and writes 45 MB. A follower has 2.3 cores to spare and the leader about one. So a
little over a second is possible, and the disk need not matter. Two controls show what it can take:

| Beside the traffic, in seconds that alternate at random | Read p99, ms | Write p99, ms |
|---|--:|--:|
| Plain files written at 0; 50; 100; 200 MB/s for each member | 3.8; 4.7; 5.1; 3.8 | 13; 14; 17; 20 |
| A scan that writes nothing: held; on a quarter, half and all of the spare cores | 1.4; 1.5; 1.6; 1.9 | 9.0; 7.7; 9.3; 9.1 |

Each cell is the median of 12 to 14 seconds. Switching a variant every second, in one run, was the only method that saw through the noise.

## Cores

The same method, with the scan on all spare cores, in another run. Without the scan, p99 was 0.9 and 5.4 ms.

| Variant | Read p99, ms | Write p99, ms |
|---|--:|--:|
| 0.4.0 | 1.8 | 8.3 |
| **Short time slices for the consensus, log and apply threads** (`d41db70`) | 1.3 | 6.0 |
| A core of its own for each network thread | 1.9 | 7.6 |
| Both | 1.7 | 7.2 |
| Workers nap between slices, so that their cores go idle | 2.1 | 7.5 |
| Workers get half of the spare cores | 1.8 | 7.2 |

Short slices for the network threads too showed no gain. Giving workers half of the spare cores was tried again on whole builds: they took
4.0 s instead of 2.3, and p99 did not improve. The leader is the last to finish, and has the least to give.

## Flushes

| Design | Outcome |
|---|---|
| Barriers at full speed (0.4.0) | As above |
| Barriers whose flushes leave requests more room (`e32fa32`) | Syncs took 0.5 to 1.0 ms, but the build waited: live after 2.7 to 7.5 s. Kept, for ordinary flushes and long jobs |
| No barrier, and a vote that is not durable | Tried as a switch only. A crash of a majority would take back an index that `createIndexes` had reported |
| A journal of every job step, replayed beside the log | Rejected on paper: steps of the reclaimer and of large writes would have to replay too |
| **No barrier, and a file that names the finished tables** (`c02d4db`) | Live after 1.4 to 2.3 s |

The last rests on one fact. Once the merge has taken in the frozen side buffer, its tables are exactly the index at the position of the
freeze. They survive a crash, and the log has everything later. So replay only has to attach them at that position.

What could go wrong, and what prevents it:

- **A forgotten prefix is handed out again.** A start looks for index tables past the last prefix that it knows, and frees them. That is
  why the directory's version rose. An ingest during a copy still flushes first, since the receiver may be older.
- **A build resumes over tables from its own future.** It finds them, and starts again. That costs one round.
- **A forced change of members gives the log another history.** That always begins with a new term. So the file is written only if no new
  term is unflushed, and a new term during replay cancels it.
- **A deleted oversized document still has entries at the freeze.** Then the build flushes as before.

Builds that need more than one round of any phase also flush as before. Their few barriers are spread over minutes.

Two more things had followed every build. Freeing its side buffers forced a flush half a second later; that now waits up to 15 s for an
ordinary one. Merges of small tables counted as flushes, and so as urgent; they are now upkeep. Neither was timed alone.

Eight bugs were planted: no file, no drain, attaching seven entries late, ignoring a new term, not filing it, handing a stray prefix out
again, resuming over such tables, and running jobs during replay. `ShortBuildTest` caught all but the last, and now has a case for it.

## Failover

Writes paused for the whole election timeout when a leader's process died, though its kernel had closed its connections at once. Followers
now take that as a reason to stand after 0.3 to 0.5 s (`d89c7de`). A majority must still agree, and a heartbeat cancels it.

On an idle set, PyMongo wrote again after 0.28, 0.27 and 0.38 s, against 0.81 each time before. **At peak it gained little**: the pause
was 0.83 and 1.0 s, against 0.96. The kernel probably frees a large process's memory before it closes its connections.

## The page warmer

It was deleted (`dadbc19`) after showing no gain at 5,000 operations a second, and brought back. Three builds on one set each, on a
quiet machine. The two binaries also differ by a few other commits.

| During the build | Live after, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Without it | 1.9; 2.5; 2.4 | 4.0; 4.7; 3.1 | 74; 16; 15 |
| With it | 1.3; 1.7; 2.0 | 1.1; 1.6; 2.1 | 12; 9.3; 8.3 |

## What remains

At `8cf3aa6` a build was live in 1.3 to 2.0 s. On such a machine 0.3.1 took 4.2 to 9.8 s, with a write p99 of 200 to 470 ms.
That meets the time, but p99 about doubles, from a normal that is itself lower now. A scan
alone costs reads 1.35x, by the control above. The rest was not separated. Two suspects showed in traces: first touches of the build's
memory, which stop a virtual core for up to 8 ms, and the syncs of its tables, beside which all five logs took 5 to 9 ms at once.

At 360,000 operations a second (`5cee02d`, one run) the set served 345,000 for ten minutes, and its writes fell up to 150 s behind. Each
member's three network threads ran for 2.5 cores and waited for 1.3, the generator used 7.6 of its 8, and the disk takes 2.4 GB/s. So the
machine's cores were the limit. A build there was live after 2.5 s, and on every member after 22. At 240,000, writes also fell 2 to 6 s
behind, for [reasons found later](#why-writes-fall-behind-below-the-peak).
In a closed loop on 1.5 million invoices, in turn, 0.4.0 peaked at 336,000 and 364,000 and `f102dfe` at 331,000 and 350,000. Both logged such stalls.

## Why writes fall behind below the peak

The generator keeps at most 512 writes in flight, as drivers with bounded pools would. So 40,000 writes a second need a mean latency under 13 ms, and 60,000 under 8.5.
Each stage was timed by the second, in runs at 220,000 to 240,000 operations a second:

| Run | Commit, p50 and p99, ms | Outcome |
|---|---|---|
| A quiet host and a fast disk | 1.2; 5 | The rate was held, with the members' cores 40% idle. p99 was 60 to 240 ms, though no network thread's turn passed 32 ms. The generator's six threads were 85% busy |
| The same machine, while even the consensus thread's rounds took 5 ms at p99, against 1 | 5; 13 | 150,000 were served, and no thread was over 65% busy. The host was probably taking the cores |
| A slower disk, while all five members compacted | Syncs had a p99 of 10 to 22 | Writes fell 5 s behind, and caught up when syncs returned to 4 ms |

So there are three limits, and none is a queue inside a member. The generator spends 60% of its cores in the kernel, sending on loopback and waking members,
and about 18% in its own code, so rewriting that would gain little.

## Wrong guesses

- That idle-class workers were harmless, and so the disk was all. They were harmless directly, and harmful by where they left others.
- That pinning network threads would stop them from queueing behind one another. They then queued behind apply and the log.
- That builds one after another could be compared. A flush, a compaction or fresh memory moved each p99 more than any variant did.

## Release 0.4.1

Measured at `d09c6c9`, in turn with 0.3.1 (`abe72cc`), on a 32-core AMD EPYC virtual machine that ran nothing else. Both used the newer generator.
Each table below had a fresh machine, so figures compare only within a table. *Host wait* is how long the virtual cores waited for the host's, summed over a whole run.
No answer was wrong, no request failed and every audit passed, unless a section says otherwise.

### Builds at 120,000 a second

```sh
build/python/bin/python tools/peak.py build build build unique peak --rate 120000 --cores 4 --documents 4000000 --seconds 15
```

Each run is a fresh set, and its first build comes 20 s after the load. Arrows lead from the normal p99 to the p99 during the build.

| Release, run, host wait | Index | Live after, s | Everywhere, s | Read p99, ms | Write p99, ms | Longest write pause, ms |
|---|---|--:|--:|---|---|--:|
| 0.3.1, 1, 5 s | First | 4.7 | 4.7 | 5.1 → 42 | 21 → 88 | 25 |
| | Second | 4.0 | 4.6 | 4.4 → 50 | 12 → 174 | 22 |
| | Third | 3.0 | 4.2 | 5.8 → 44 | 12 → 86 | 20 |
| | Unique | 4.6 | 4.7 | 4.9 → 32 | 8.1 → 80 | 22 |
| 0.3.1, 2, 8 s | First | 4.1 | 4.1 | 4.0 → 25 | 58 → 365 | 30 |
| | Second | 9.8 | 9.8 | 1.4 → 17 | 12 → 803 | 42 |
| | Third | 3.2 | 3.4 | 1.0 → 38 | 7.9 → 92 | 15 |
| | Unique | 4.3 | 4.5 | 3.8 → 18 | 7.3 → 75 | 11 |
| 0.3.1, 3, 24 s | First | 4.8 | 4.8 | 4.6 → 22 | 42 → 219 | 43 |
| | Second | 4.0 | 4.0 | 1.8 → 60 | 12 → 197 | 20 |
| | Third | 3.6 | 3.6 | 3.0 → 101 | 16 → 126 | 19 |
| | Unique | 5.4 | 5.4 | 2.8 → 16 | 6.3 → 72 | 17 |
| 0.4.1, 1, 60 s | First | 1.8 | 1.8 | 2.4 → 2.5 | 68 → 8.2 | 5 |
| | Second | 2.4 | 2.4 | 1.4 → 3.5 | 40 → 186 | 47 |
| | Third | 1.8 | 1.8 | 1.4 → 2.8 | 7.1 → 6.5 | 4 |
| | Unique | 3.8 | 3.8 | 7.2 → 6.2 | 10 → 12 | 9 |
| 0.4.1, 2, 6 s | First | 2.6 | 3.6 | 1.3 → 1.8 | 102 → 217 | 116 |
| | Second | 1.5 | 2.8 | 0.9 → 1.4 | 5.2 → 6.5 | 6 |
| | Third | 1.3 | 3.1 | 1.1 → 7.2 | 18 → 10 | 2 |
| | Unique | 3.9 | 3.9 | 1.1 → 47 | 7.9 → 15 | 5 |
| 0.4.1, 3, 8 s | First | 2.1 | 2.2 | 1.0 → 2.7 | 8.0 → 160 | 81 |
| | Second | 1.8 | 1.8 | 1.0 → 1.8 | 24 → 11 | 18 |
| | Third | 1.6 | 1.6 | 28 → 0.8 | 15 → 4.0 | 3 |
| | Unique | 2.3 | 2.3 | 0.9 → 1.8 | 4.5 → 8.4 | 5 |

| Medians of the nine plain builds | Live after, s | Read p99, ms | Write p99, ms | Builds with both within 1.5x | Pauses over 50 ms |
|---|--:|---|---|--:|--:|
| 0.3.1 | 4.0 | 4.0 → 42 | 12 → 174 | 0 | 0 |
| 0.4.1 | 1.8 | 1.3 → 2.5 | 18 → 10 | 2 | 2 |

- The time is met. Reads miss the goal of 1.5x, at a median of 1.8x. Writes were within it in six builds, and rose to 160 to 217 ms in the other three.
- Normal write p99 is not steady in either release. Before the first build, while the load is still being compacted, single seconds reached 1.1 s on 0.4.1 and 0.6 s on 0.3.1.
  A ratio below 1 means only that the time before was disturbed. So were both builds that count as within 1.5x.
- Two of 0.4.1's periods had a read p99 of 40 ms or more while writes stayed near 15: one with no job, one in a unique build. The cause was not found.
- The first run of 0.4.1 had one election during its first step, which includes the load. No fault was injected, and the host was busiest then.
- 0.3.1 left 12,540 operations unsent after its build of 9.8 s, and 331 after one unique build.
- `docs/build-latency.svg`, in that release, shows the three plain builds of 0.4.1's second run, which had the least host wait.

The last step found the peak of the same sets, after those builds:

| 4 million invoices | Operations a second | Processor time for each, µs | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| 0.3.1 | 225,000; 209,000; 215,000 | 68; 71; 68 | 18; 19; 19 | 47; 48; 52 |
| 0.4.1 | 225,000; 267,000; 261,000 | 73; 64; 67 | 14; 12; 12 | 41; 37; 35 |

### The peak, and builds without `CAP_SYS_NICE`

```sh
build/python/bin/python tools/peak.py peak --cores 4 --documents 2000000 --seconds 12
setpriv --bounding-set -sys_nice --inh-caps -sys_nice \
    build/python/bin/python tools/peak.py build unique --rate 120000 --cores 4 --documents 4000000 --seconds 15
```

These ran on a second machine, each on a fresh set, with [a migration](../design/sync-feedback.md#release-041) between them. Host wait covers a run's two or three commands.
It was higher for 0.3.1, which flatters 0.4.1.

| 2 million invoices | Operations a second | Processor time for each, µs | Read p99, ms | Write p99, ms | Host wait, s |
|---|---|---|---|---|---|
| 0.3.1 | 294,000; 289,000; 272,000 | 56; 53; 53 | 8.4; 7.9; 9.0 | 32; 40; 48 | 132; 88; 126 |
| 0.4.1 | 322,000; 374,000; 322,000 | 50; 46; 47 | 6.7; 5.8; 5.2 | 27; 25; 77 | 107; 29; 22 |

**The peak is 1.1 times 0.3.1's, at 0.9 times the processor time. The goals were twice and half.** 0.3.1 was once measured at 163,000 a second and 83 µs.
That was with an older generator on another machine, so most of the apparent doubling since is not the server's. The generator used 7.5 to 8.1 of its 12 cores.

| 0.4.1 without `CAP_SYS_NICE` | Index | Live after, s | Everywhere, s | Read p99, ms | Write p99, ms | Longest write pause, ms |
|---|---|--:|--:|---|---|--:|
| Run 1 | Plain | 1.8 | 2.2 | 1.3 → 2.0 | 25 → 143 | 52 |
| | Unique | 4.1 | 4.1 | 4.7 → 2.8 | 8.8 → 11 | 5 |
| Run 2 | Plain | 4.2 | 4.2 | 1.6 → 81 | 176 → 186 | 128 |
| | Unique | 3.2 | 3.2 | 1.3 → 10 | 5.0 → 12 | 5 |
| Run 3 | Plain | 2.1 | 2.1 | 1.2 → 2.1 | 11 → 287 | 44 |
| | Unique | 3.1 | 32.8 | 1.3 → 1.9 | 9.0 → 68 | 35 |

- Each plain build was its set's first, 20 s after the load. Of six such builds, with and without the capability, five had a write p99 of 143 to 287 ms.
- One member needed 33 s for the last unique build. The cause was not found.
- Runs 1 and 3 had one election during the step that includes the load.

### 360,000 a second

These ran at `5469101`, a few fixes later, on a third machine. Its disk took 2.2, 2.7 and 2.1 GB/s of direct writes. The members shared four more cores,
which left the generator eight. Latency counts from the time due, so at a rate that is not held it measures the backlog.

```sh
build/python/bin/python tools/peak.py hold --rate 360000 --cores 4 --shared-cores 4 --documents 4000000
build/python/bin/python tools/peak.py build kill migrate --rate 360000 --cores 4 --shared-cores 4 --documents 2000000 --seconds 15
```

**The rate was not held.** In one run of ten minutes the set served 350,000 a second, with a read p99 of 5 s and a write p99 of 100 s. The generator used 7.5 cores, and host wait was 64 s.

| 2 million invoices, offered 360,000 a second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Host wait, s | 7 | 4 | 6 |
| Build: live; everywhere, s | 0.9; 1.5 | 1.3; 1.4 | 1.1; 1.2 |
| Served, thousands a second | 356 → 315 | 357 → 319 | 359 → 325 |
| Read p99, s | 1.8 → 1.6 | 2.4 → 1.4 | 1.4 → 1.2 |
| Write p99, s | 0.6 → 1.6 | 0.5 → 0.9 | 0.7 → 0.7 |
| Longest write pause, ms | 6 | 8 | 8 |
| Build with its leader killed: live; everywhere, s | 1.4; 3.0 | 1.5; 3.0 | 3.1; 3.1 |
| Write pause, s | 0.83 | 0.83 | 1.18 |
| Write p99 before; 10 s later, s | 3.1; 5.7 | 4.3; 5.5 | 4.5; 8.2 |
| Migration: majority; every member, s | 80; 92 | 62; 76 | 60; 87 |
| Served, thousands a second | 358 → 274 | 354 → 280 | 352 → 290 |
| Read p99, s | 1.9 → 21 | 1.8 → 15 | 3.6 → 16 |
| Write p99, s | 1.0 → 41 | 1.9 → 36 | 4.8 → 40 |
| Longest write pause, ms | 68 | 24 | 37 |
| Largest side buffer, millions of records | 2.6 | 2.7 | 3.4 |

Every job ended, but no p99 was usable before or during one.

### The highest rate that is held

The goal is a write p99 under 20 ms and a read p99 under 5, for minutes. On the same machine, with shared cores and 4 million invoices, **no rate tried met it**.
Each set's steps ran in the order shown.

| Set, host wait | Operations a second | Seconds | Read p99, ms | Write p99, ms | The median second's read and write p99, ms |
|---|--:|--:|--:|--:|---|
| First, 124 s | 120,000 | 30 | 885 | 22 | 76; 20 |
| | 120,000 | 120 | 1,704 | 25 | 811; 24 |
| | 160,000 | 120 | 795 | 22 | 311; 20 |
| | 200,000 | 120 | 860 | 26 | 223; 17 |
| | 240,000 | 120 | 1,458 | 270 | 360; 24 |
| Second, 16 s | 80,000 | 30 | 0.9 | 5.9 | 0.8; 4.6 |
| | 80,000 | 180 | 135 | 29 | 43; 27 |

The second set then built an index in 1.3 s, with read p99 going from 11 to 33 ms and write p99 from 19 to 18. With the leader killed during the next build,
writes paused for 0.71 s, and p99 was normal 2 s later. None of the six sets on this machine had an unprovoked election.

To see whether those slow reads were new, a fourth machine held each of these for 90 s on a fresh set, once. 0.4.1 is again `5469101`.

| Release | Invoices | Shared cores | Operations a second | Read p99, ms | Write p99, ms | Longest write pause, ms | Host wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.3.1 | 4 million | 0 | 120,000 | 6.5 | 20 | 67 | 470 |
| 0.4.1 | 4 million | 0 | 120,000 | 5.3 | 29 | 35 | 55 |
| 0.3.1 | 4 million | 4 | 120,000 | 778 | 844 | 924 | 18 |
| 0.4.1 | 4 million | 4 | 120,000 | 549 | 45 | 103 | 26 |
| 0.4.1 | 2 million | 0 | 160,000 | 37 | 13 | 45 | 4 |
| 0.4.1 | 4 million | 0 | 60,000 | 0.7 | 15 | 24 | 11 |

**The highest rate that met both goals was 60,000 a second for 90 s**, and 80,000 for 30 s. Neither is minutes, and 60,000 was not held longer.

The slow reads are not new, and sharing cores makes them a hundred times worse in both releases. That layout also cuts the generator from twelve cores to eight.
Without sharing they still come: single seconds of 0.4.1's run at 120,000 reached 373 ms. The median read stays at 0.2 ms, so a few reads wait very long.
Whether they wait in a member or in the generator was not found. Measure without `--shared-cores` until it is.

### Elections without a fault

Of eight sets of 0.4.1 that loaded 4 million invoices without shared cores, five had one election during their first step. None of four such sets of 0.3.1 did,
nor any of 0.4.1's four with shared cores, nor any smaller set. No request failed or was retried in the measured traffic, and no pause there was as long as an election.
So they probably came during the load. Their logs were not kept, and the cause is unknown.
