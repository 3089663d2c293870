# Finding what a disk can move

Background work must stay under a disk's cap, because once the cap is reached a log sync waits up to 0.1 s. For p99 to stay put, the disk may be stalled for about
half a percent of a job's time. That is 0.3 s of a one-minute migration, or four stalls. [Earlier designs](job-pacing.md#the-disk-without-a-beat) missed this in two ways.

All runs here are of one member with 3 million invoices on two cores, at 300 operations a second, with the generator on the same machine. The machines vary, and those
in a list ran side by side. A cap is *hidden* by giving the member a view without its control group's files.

## Why 0.4.0 stalled

**Bytes.** A trace showed 0.6 s of stalls to find the cap, and about 0.2 s each time that it was tested, which happened twice in ten seconds. The estimate came from three periods
of a tenth of a second, which began and ended anywhere in the job's bursts.

**Operations.** Under a cap of 800 a second, a migration's 256 KiB writes were only about 220. A trace of the block layer showed the rest:

| Source | Operations | Now |
|---|---|---|
| Finishing a file: its sync, its directory's, and their metadata | 9 for each of 14 files a second | Charged |
| Freeing runs in steps of 128 KiB, each a discard | Up to 500 a second | Steps of 2 MiB, charged to the writer that makes them due |
| An ingest, which syncs each of 16 tables again | 60 to 70 at once | Charged, and four tables at a time under a limit |
| A flush of seven small tables | 30 at once | Charged |
| Writing out the runs that a scan had held in memory | 156 at once | Charged (`7c3712a`) |
| The log | 3 for each sync | Subtracted from a stated cap |
| The kernel writing back metadata | Up to 176 at once | Cannot be paced |

## The design

A disk has nothing in hand when a stall ends, whether it is capped in beats or smoothly. So what moves between the ends of two stalls is the capacity: 62 to 66 MiB/s on
a cap of 64, wherever the work was steady. A limit from one such interval rises fast, and is gone in two seconds if it was an accident. If the same rate is found again, the next test comes
after 40 s of work at the limit. Both bytes and operations are recorded. When the mix of transfers changes, the one that stays the same is the one that is capped.

Requests' own waits are no longer an input. They arrived a tenth of a second late, which cost another stall each time. The limit still applies only while requests use the disk.

Each step alone, as a migration's write p99 in ms, normally 2 to 5:

| | 64 MiB/s, stated | Hidden | 800 operations, stated | Hidden |
|---|---|---|---|---|
| 0.3.1, which never reads a cap | | 4.8; 4.9; 5.3; 6.1 | | 11; 40; 40; 40 |
| 0.4.0 | 6.5 | 35; 7.7 | 52 | 55 |
| Intervals; files' syncs charged; larger steps | 5.7 | 13; 7.6 | 12; 6.1 | 45 to 67 in five runs, 11 in two |
| Ingests, flushes and frees charged; a quarter of the operations left free (`a49370a`) | 4.7 | 3.2; 6.0 | 4.1; 4.5 | 6.1; 9.1; 11; 35 |
| The capacity outlasts a pause in the job (`a45b7df`) | 3.7; 6.4; 5.6 | 3.8; 6.5; 6.0 | | 6.1 to 23 in nine runs, median 12 |

The final runs, at `63e57ba`, on three machines. Cells give seconds, and the rise in the worse of read and write p99:

| Job | Cap | 0.3.1 | Stated | Hidden |
|---|---|---|---|---|
| Migration | 64 MiB/s | 78-79 s; 1.1-1.6x | 72 s; 1.2-1.5x | 66-70 s; 1.1-1.7x |
| Migration | 800 operations a second | 62-68 s; 9-14x | 61-65 s; 1.0-1.3x | 45-56 s; 2.1-2.9x |
| Build | 64 MiB/s | 22-30 s; up to 1.2x | 1.6-2.5 s; 0.9-1.3x | 1.7 s; 0.9-1.6x |
| Build | 800 operations a second | 10-52 s; 3-24x | 3.3-5.6 s; 1.9-12x | 3.2-5.4 s; 14-17x |

A fourth migration by 0.3.1 under the cap on operations took 188 s, at 3x. On the machine that gave 12x, `7c3712a` gives 1.7x to 4.5x.

The policy and its file wrappers grew from 877 lines to 930.

## What failed

- **Believing one slight stall at the limit.** In simulation, on a disk that stalls 13% of the time for other reasons, noise kept confirming a false capacity and the job
  lost 40 to 60% of its speed. Stalls now count only at four times the share seen under the limit. The loss is 16%.
- **Believing only heavy stalls.** A job that wants a quarter more than the cap stalls lightly for ever. Two intervals in a row that agree now count.
- **Learning the usual stalls too quickly.** A burst of the member's own unpaced operations then passed for noise, and the limit stayed off for the rest of the job.
- **Two runs with pauses of 0.4 and 1 s** coincided with copying programs to the machine, and are left out.

## What remains

**A hidden cap on operations** is missed: write p99 is 2 to 3 times normal in the final runs, where 0.3.1 had 9 to 14 in the three that were as quick. The control is the same cap when
stated, which is met. The job wants about what the disk gives, so it stalls now and then rather than in a row. A lone stall gives no interval, and looks the same on a disk with no cap.

**A short build on a cap that has never been met** must meet it, and one stall is 2 to 9% of a build of 1 to 5 s. Starting slowly was rejected on paper: a rested disk allows a burst, so
the first stall would still be about 40 ms, and every fast disk would pay. After a migration had found the cap, write p99 stayed under 14 ms in six builds.

**A build under a stated cap on operations** is missed too. On two machines it took 3 s, and write p99 was 2.4 to 6.1 ms in six runs. On the third the scan outlasted its first round, and
write p99 was 24 to 54 in four runs. A trace showed the job's own thread writing out the held runs, unpaced. With that charged it was 7.4, 9.3 and 11, against 4.4 before the build, and
read p99 was 4.1, 7.7 and 14, against 3.2. What caused those was not traced.

At 300 operations a second a short build sees 60 to 250 writes, so its p99 is about its slowest write. With the cap on bytes stated that was 6 to 10 ms, where an ordinary second's slowest is 3 to 5. At 3,000
a second, which gives enough samples, p99 did not rise by more than 1.3 times.
