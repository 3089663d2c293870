# A build on small, busy machines

Five machines of 2 cores and 8 GiB hold 14 million invoices, on disks capped at 125 MiB/s, under 4,000 operations a second. The goal is an index
that is live in 10 s, with p99 within 1.5 times normal. Release 0.4.0 took 19 s.

## Roofline

Measured on each member over a build, in cores:

| | Requests | The network, outside the member | Taken by the host | Left for a build |
|---|--:|--:|--:|--:|
| A follower | 0.45 | 0.45 | 0.1 | 1.0 |
| The leader | 0.45 | 0.65 | 0.3 | 0.6 |

A build cost 5 to 7 core-seconds, read at most 150 MiB, and wrote 400, which is 3.2 s of the disk. So a follower needs 5 to 7 s, and **the leader 8 to 12**.
When the scan ends within one round its runs stay in memory, and a member then took 4 s and wrote half as much.

## Two designs

| | Commit | Live after, s | The leader's own build, s |
|---|---|---|---|
| Release 0.4.0's pacing | `6488e3e` | 20.1; 17.8; 18.5 | 21; 19; 22 |
| **Give the leader all that is spare** | A first form of `a49370a` | 16.7; 8.4 | 18; 6.6 |
| That, and every late leader hands over at the commit | A switch | 7.2; 6.8; 8.2 | 11; 15; not read |
| **That, and only a leader that is far behind hands over** | `812f788` | 7.3; 7.0; 8.5; 9.1; 7.6 | 11; 12; 11; 9.1; 9.4 |
| The same, with a cheaper scan | `63e57ba` | 6.5; 7.1; 6.4 | 13; 7.0; 11 |
| The same, with held runs paced, on other machines | `7c3712a` | 6.6; 8.0; 7.6 | Not read. The last member took 9.0; 12; 20 |

The first guess was that feedback from slow requests held the workers asleep. It was wrong: in a trace of one build no sample of the job's share was under three quarters.
They slept for the *disk*, whose limit had sunk to 7 MiB/s. A worker in the idle class sleeps briefly for a transfer and then waits long for a core, and that passed for a stall.
The wait for a core is now subtracted. Reads of columns also no longer wait one by one under a limit. No follower then took over 10 s, where two had taken 14 and 20.

That cannot help a leader which lacks the cores. A leader that has built for 5 s and needs over 2 s more now hands over as soon as the index commits. Handing over
always would be as quick here, but would move the leader after most builds of a second or two. The price is one pause in writes: the longest was 55 to 139 ms in the
six runs with a handover, against 37 to 69 in the 20 s before.

## What remains: p99

Worst ten seconds before the build, and then during it, in ms:

| Commit | Reads | Writes |
|---|---|---|
| `812f788` | 19 → 18; 15 → 20; 18 → 20; 9 → **18**; 16 → 20 | 43 → 40; 49 → **82**; 51 → 60; 29 → **46**; 48 → 58 |
| `63e57ba` | 15 → 18; 11 → **18**; 19 → 19 | 50 → 70; 15 → **42**; 62 → 82 |
| `7c3712a` | 7 → **17**; 12 → 17; 14 → 17 | 23 → **72**; 45 → 49; 32 → 44 |

Seven runs of eleven are within 1.5 times. The host gives these machines less than their two cores, and stops one that tries to use both. Two of the first three misses had the
same leader, which the host stopped least before the build.

As a control, no job ran, and each machine had two loops in the idle class that spun for ten seconds in every twenty. A second's median p99 rose from 16 to 36 ms for reads and from
42 to 73 for writes. So any use of the spare cores costs more than the build did. Using less of them would miss the time instead. After the builds of `63e57ba` every member passed the benchmark's audit.
