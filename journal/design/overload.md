# Pushing back

## The problem

A flood from 3,000 sessions met no refusal. Memory had limits, but delay had none: a write could wait behind 64 MiB of log, and a long
read behind 1,000 others, however slowly those drained.

## Options

| Option | Outcome |
|---|---|
| A fixed limit on requests in flight | Rejected on paper: 1,000 writes are 20 ms on one machine and 20 s on a capped disk |
| One signal for each cause: compaction debt, apply lag, sync time, cores | Rejected on paper: four thresholds, and each cause already shows as writes that stay in flight |
| Refuse while the oldest request has waited too long | Rejected on paper: at ten times the capacity, the queue by then holds ten times that wait |
| Limit the queue to what its measured rate clears in the delay allowed | Built: `base/backlog.h` |

Below capacity the measured rate is only the arrival rate, and a limit taken from it would refuse bursts. So a queue must first stand for
a second. Sockets have no length to read, so there the kernel's arrival stamps give the wait. One late request in four is still served,
since a refusal costs nearly as much as a small read.

A write with `w: 0` is never refused for delay, since its client would not hear of it. Nor is a `getMore`, which would lose its cursor.

[A later section](#floods) has the runs. `test_overload.py` floods a member through PyMongo while its disk hangs, and
checks that each refused write had no effect and that nothing is refused afterwards.

## Fair shares

Refusals first fell on whoever asked. On disks capped at 5 MiB/s, 8,192 sessions that retried every 10 ms took nearly every place that came
free, and a steady client's writes waited 9 to 12 s.

| Option | Outcome |
|---|---|
| A share for each connection or session | Rejected on paper: a flood is many connections, each with one request |
| Count each client's requests in flight | Rejected on paper: it costs every request two shared counters, and a socket's queue cannot be counted |
| Count recent admissions by client, only while a queue is nearly full | Built (c37b9f3). One class serves writes, pools and sockets |

One member on one core of a busy machine took a flood of writes from 6,000 sessions, beside eight PyMongo threads that retried after 50 ms.
One run each, of 8 s:

| | Steady attempts refused | Steady writes done | Their median and longest, s | The flood's writes a second |
|---|---|--:|---|--:|
| 0.3.1 | 146 of 190 | 44 | 1.57, 4.63 | 5,380 |
| With shares | 0 of 160 | 160 | 0.44, 0.49 | 4,410 |

The last column moves by more than that with the machine's other load. A first try with 12,000 sessions showed nothing: it passed the limit
on connections, so the flood never formed.

## What failed

- **Reading refused messages at full speed.** A driver reads no reply until it has sent all, so a refused message must be drained. With
  1,000 connections sending 16 to 47 MB, those drains shared the link equally with the admitted messages, and in 12 s not one of either
  ended. Loopback had hidden it. Now a member drains 64 MB a second, and leaves the rest unread (702c0fc). Some requests are now served, and the steady
  writes' worst p99 fell from over 7 s to 0.8 and 1.0 s in two runs. That of reads was still 7 s in the first, before the next change.
- **The flood tool was once the bottleneck.** With 2,000 sockets it spent the whole flood filling its own kernel's buffers, and reported
  nothing served. It now keeps them small.

## What is still poor

- **Programs that describe themselves alike, on one machine, share one share.**
- **Recovery was slow in one of two such runs.** The leader changed as the flood ended, with no fault, and steady writes were still
  seconds late in the 11 s that followed. [A later run](../bugs/kb21-a-flood-changes-the-leader.md) showed such a change, and its
  cause. In the other run p99 was normal within 3 s.
- **Compaction debt is not refused early.** It counts only once RocksDB slows apply.

## Floods

The machines and the baseline are those of [large requests](large-requests.md#measured).

```sh
build/python/bin/python tools/overload.py --uri URI --documents 200000 --rate 2000 --seconds 12 --connections 1000 --sessions 8192 writes huge slow
```

It floods the leader beside 2,000 steady requests a second. The figures are the steady requests' p99 in their worst second, as
read/write in ms, with retries included. *After* begins 3 s after the flood and lasts 8 s. Each row is one run.

| Flood | Its requests | Before | During | After | The leader's memory, MiB |
|---|---|---|---|---|---|
| 8,192 sessions of small writes | 23,100 a second, none refused | 4/7 | 61/124 | 4/11 | 852 to 1,096 |
| The same for 15 s, on disks capped at 5 MiB/s | 5,600 a second, 600,000 refusals | 4/7 | 877/8,520 | 7/9 | 1,035 to 1,038 |
| Another such run, in which the leader changed as the flood ended | 4,600 a second, 338,000 refusals | 4/10 | 1,311/11,893 | 242/9,619 | 1,053 to 1,111 |
| 1,000 connections sending 16 to 47 MB | 7 served, 10 refused | 4/8 | 319/1,016 | 17/25 | 829 to 1,550 |
| The same on the baseline | None served or refused | 3/8 | 1,835/9,568 | 12/34 | 850 to 943 |
| 1,000 slow readers of a 15 MB document | 22 begun, 11,400 refusals | 4/9 | 9/17 | 3/9 | 1,032 to 1,344 |
| The same on the baseline | 73 begun, 5,100 refusals | 3/8 | 1,024/2,851 | 37/117 | 831 to 2,051 |

No answer was wrong. These runs predate the sharing of queues among clients, which is why the steady writes waited for seconds. A flood of
huge requests fills the link, which small requests share. A flood that is short of cores, and arrives on a few multiplexed connections,
is not refused: it waits in its own sockets while other connections take their turns.

## Beside 0.3.1, after the redesign

Three members with one core each share an 8-core machine with the tool, which ran as above but with 32,768 sessions. Releases took turns. Cells give the steady requests' p99 in the worst
second of the flood, as read/write in ms, for each run. Beside the flood of writes it was normal again within 3 s. No answer was wrong, and no request of the flood of writes failed.

| Flood | 0.3.1 | `a8e933e` | `6399c4b` |
|---|---|---|---|
| Small writes, short of cores: 20,000 to 31,000 a second, none refused | 36/96; 32/82; 40/81 | **96/213; 135/311; 115/270; 108/240** | 52/91; 53/122; 43/85 |
| Requests of 16 to 47 MB | 133/236 | 127/256; 119/365 | 74/128 |
| Slow readers | 1/11 | 1/4; 1/5 | 3/5 |
| The leader's most memory in any of them, MiB | 2,304 | 2,529 | 2,428 |
| 8,192 sessions of writes on one disk of 15 MiB/s: about 5,500 a second, and 150,000 to 250,000 retries | 770/2,490; 729/1,819 | 143/3,867; 103/2,378 | Not run |

**The redesign had tripled the steady requests' wait in the first row.** The shared event loop runs what a task posts in the same turn, up to three times over. So a connection that had used its
steps and yielded ran again before any other socket was read. It now waits for the next turn.

On the capped disk, steady reads wait a sixth as long as in 0.3.1, but **steady writes wait no less**, and are refused about as often: 72,000 to 112,000 retries against 73,000 to 80,000. The likely cause is
that a client's share is a part of recent admissions, which is nothing while a flush stalls the disk. That was not traced. The tool first showed 9 s there for another reason. Its steady generator had 256 sessions, too few for its
rate once each write waits in a full queue, and now has 4,096.

## A busy thread looked paused

A network thread begins again to time its queue after 250 ms without a read, since a paused process should refuse nothing when it wakes. Since `6399c4b`, a turn of the loop runs
16 steps of every pipelining connection between reads. On a slow core that passed 250 ms, so nothing was ever refused. The overload test showed it once, under the address sanitizer on a busy machine.

With a filter of seven conditions instead of one, that test failed in both of two runs under the sanitizer. Now only time off the core counts as a gap (`668b2e4`), and both passed.
