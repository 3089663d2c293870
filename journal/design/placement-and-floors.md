# Placing threads, and floors for background work

## The problem

At a high rate the leader's network threads waited for half a core while the member had time to spare. And a full leader collapsed in a build: the
job's workers ran for 0.14 cores against a floor of 0.25, and builds of 4 million invoices took 16 to 45 s.

## Placement

A first trial (`c6ca1d0`, measured in `e68e024`) pinned each network thread, and kept consensus, the log and apply on the core that was left. It cut read
p99 from 1.6 to 1.15 ms at 240,000 operations a second, and slowed builds. It also put RocksDB's threads in the idle class whole, locks and all.

The variants below were switches in one binary, flipped every 3 s under one generator. Five members of 4 cores on a 32-core EPYC took 280,000 a second, with
data in memory. That was before requests became cheaper, and the leader used 3.5 to 3.9 cores. Cells are medians of four seconds of the calmest of three runs.

| Variant | Read p99; p99.9, ms | Write p99; p99.9, ms |
|---|---|---|
| None | 1.9; 4.3 | 6.6; 8.4 |
| Upkeep in the idle class | 1.7; 4.5 | 6.8; 9.2 |
| And short time slices for network threads | 2.1; 5.9 | 8.0; 12.6 |
| And network threads pinned, the three others on the last core | 1.8; 3.1 | 7.2; 9.7 |
| The same, but apply free | 2.5; 4.5 | 8.6; 13.5 |
| The same, but consensus and the log free | 2.4; 6.0 | 9.2; 12.8 |
| **Network threads pinned, the three others free** | **1.6; 3.0** | **4.6; 6.9** |

The evidence is thin, and in the other two runs the leader was in a backlog, where no variant helped. The last stayed because the three threads need
0.8 of a core on a leader, so confining them is a limit of its own. A fixed beat of 0.5 or 1 ms, and no extra apply threads, showed no gain in those runs.

Upkeep enters the idle class only while it writes a table, where it holds no lock of RocksDB's. A member owns its cores if their idle time and its own
use add up to nearly all of it. The trial summed the cores' user and system time instead, which the kernel only samples.

## Floors

Before, workers that had starved for half a second left the idle class for 1 or 10 s, and were then held to a sixteenth of the cores even if half were
idle. They also offered their core after every slice, and on full cores the offer is always taken, so they got less than that.

Each priority now has arrears. While it is owed more than 50 ms of its floor, its threads use the usual class, make no offers, and go at 1.5 times the floor.
On cores that other programs filled, a scan then got 0.29 to 0.41 cores against its floor of 0.25.

## The cliff after three seconds

A build that ends each phase within a round needs no flush. One that missed its first round by 0.4 s took 51 s instead of about 6, on two members whose
cores were shared with other programs. Its workers ran for 6 s of that, and about half was waits for flushes, which got 0.35 cores. Three changes followed, and were not timed
alone: a scan that is over half done goes on without a checkpoint, a flush gets the share of a job that waits for it, and a job comes before upkeep for
its first 1.5 s.

## A false cap on the disk

On cold data a build got 0.1 cores while most were idle. We suspected the share of cores. A trace showed that the workers slept for the disk instead: after one
stall of 1.4 s, its limit on writes was 2 MB/s for 43 s. Work at a limit moves the same rate through any stall, which looks just like a cap. Now a capacity is
trusted only after the disk has held the work below its limit. In the simulation that reproduces this, a job had kept 5 MB/s of about 370.

## Where it stands

[The figures](../../docs/performance.md#a-build-at-peak) of `c00dd8e` miss every goal. At 300,000 operations a second the leader uses about 3.5 of its 4 cores, of which
its network threads take 2.1. Under traffic, on another machine, a plain build cost 1.6 to 2.1 core-seconds and a unique one 3.7 to 5. So a build in 1 s needs
three to four times the spare cores, or as much less work.

- The tails without a job are no shorter than 0.5.2's, and the leader's network threads still waited for 0.47 to 0.56 cores. That run did not record whether the
  threads were pinned, so placement's gain is unconfirmed.
- At 360,000 the lead moved once in the step of a build of 22 s. Writes paused for at most 23 ms in that build.
- All three runs ended with an error just after a step's report, after about 7 million writes, where the script asks each member for its term and memory. The error
  was not kept. In a fourth, the kernel killed a member for lack of memory: the members' files took 87 GB of it, about half of that logs. Their own memory had
  levelled at 5 to 9 GB each. That run's host withheld about four cores, and its three builds took 26 to 37 s.

Not built: sorting words that are packed straight from columns, with no runs and no merge. By the profile it would save about 40% of a plain build, but only for short keys
of numbers, dates and few strings.
