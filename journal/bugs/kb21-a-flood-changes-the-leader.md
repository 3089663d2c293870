# KB21: on capped disks, a flood changed the leader

**Found by** the project's own [floods](../design/overload.md#floods), once. Running them again showed two causes.

Three members had a core each on a busy machine. A preloaded library gave each a disk of 5 MiB/s that serves in order.

## A flood of writes

8,192 sessions wrote beside 2,000 steady requests a second, as in `tools/overload.py`.

| | `--cache-mb` | Seconds | Changes of leader |
|---|---|---|---|
| 0.4.1 | 256 | 90 | 1 |
| 0.5.0, five runs | 256; 256; 128; 1,024; 8,000 | 90; 70; 90; 40; 70 | 0 |

In 0.4.1 RocksDB stopped the leader's writes behind four memtables, 1.2 s before the followers', and the lead moved 4 s later. That is KB6, whose fix paces apply before such a stop. The
earlier guess, a sync that stalled behind a flush, did not show. Steady writes are still late during such a flood: their worst p99 was 2 to 14 s, and normal within about 12 s of its end.

## A flood of reads

**How it showed.** 64 PyMongo threads read 200 cold documents of 700 KB. The leader changed 4 times in 18 s, and 47 reads failed. From followers, 46 failed. One thread that read four
documents of 15 MB changed the leader twice. 0.4.1 passed the first case.

**Cause.** The fix of [KB110](kb110-hung-reads-keep-leader.md) took any read of 2 s for a hung disk. On a slow disk that works, a read takes that long if it is large, or behind 31 others.

**Fix.** The time counts from when one of the oldest unfinished reads last ended, and a request reads 512 KiB at a time. A read that hangs is soon the only one of the oldest. In all three
cases no read then failed, and the leader stayed.

**Test.** `DiskWait.AQueueThatMovesIsNoHang` and `test_a_large_read_of_a_slow_disk_does_not_hang`. `DiskWait.OtherReadsDoNotHideOneThatHangs` guards the other side.

**Cost.** A system call for each 512 KiB of a large value. A hang of one read among slow ones is noticed only once those around it have ended.
