# KB15: after a power loss of all members on slow disks, a set took no writes for 50 s

**Found by** the project's own runs, once. **It is explained, and not fixed.**

**What was run.** Five members, each on a file system of its own, capped at 16, 16, 16, 8 and 8 MiB/s. After a load of random documents
all were killed, their crash marks removed and their files dropped from the cache. In a second round, three lost power again 4 s into
the start. Each figure is one run: the seconds until a member took writes.

| Load | `--cache-mb` | One loss | Two |
|---|--:|--:|--:|
| 340 MB | 256 | 3.5 | 7.1 |
| 295 MB | 256 | 5.8 | 4.5 |
| 240 MB | 4096 | 18.5 | 15.8 |
| 370 MB | 4096 | 14.1 | 20.9 |
| 300 MB under the caps, with an index build and two members wiped | 4096 | 25.2 | 31.9 |
| The same on 0.4.1 | 4096 | 25.5 | 31.2 |

**Cause.** It is not the election, which ended within half a second of the last member's start. The time goes to reading at the disk's
speed. First every member must check the end of its log, which took the slowest up to 8 s. Then the leader must replay what its store had not
flushed, which took up to 19 s. That is up to a memtable, a quarter of the cache and at most 256 MiB, plus those that were being flushed. With the
leader on an 8 MiB/s disk it would come to about the 50 s that were seen. That much was not reproduced.

**Tried.** Flushing sooner, by means of a smaller cache, cut the wait to the first two rows. Making that the rule on slow disks would add
flushes and compactions just where the disk is already the limit (KB8), so it was not done. The only other way is to serve before the replay has
ended, which would give old answers.

**Tried in code for 0.6.1.** A flush was asked for after 16 MiB of log and not 384, segments were 4 MiB and not 64, and a start checked 4 MiB of them and not 32. The figures are three
alternating runs on a shared machine, with one member whose log is read at 8 MiB/s.

| | As shipped | With small limits |
|---|--:|--:|
| Seconds to the first write, after 100 MB in a burst | 16.7 to 16.8 | 2.7 to 5.8 |
| The same, after 100 MB over 5 s | 16.5 to 16.8 | 0.5 to 0.8 |
| MiB written for 600 MB of documents with random keys | 1,525 to 1,541 | 2,088 to 2,190 |

It was undone. The test below still failed, since writes outrun the flushes, and they would do so further on a disk that is slow for the store too. A true bound would have to hold writes back until a flush ends.
And every set would pay 37% more writes even at this small size, which worsens KB6 and KB8 on the very disks in question.

**Test.** `tests/known/test_slow_start.py` reads the log of one member at 8 MiB/s, and allows the 5 s in which writes resume after a handover.
