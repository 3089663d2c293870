# Applying before the member's own sync

**The problem.** A committed entry is on a majority of disks, yet a member applied it only after its own sync. A slow sync on a follower delayed every read
that carried a newer cluster time, and on the leader every write.

**The design** (ed7d92e). A member applies up to 16 MiB past its durable log. The store must still never be ahead of the log on disk, or recovery would
take the log for damaged and start it afresh. There were three places to wait:

| | |
|---|---|
| Nowhere: let recovery accept a store that is ahead | The store would have to hold the term and configuration of its position. Not built |
| In RocksDB's flush thread | Apply never waits, but a flush that has begun cannot be called off, so a member with a full disk could not stop. Not built |
| **Before a flush starts** | Apply waits for one sync at each flush. At a stop the flush is skipped, and the log is replayed |

What a member reports as applied is only what is also durable, so `w: 5` still means five disks, and a hung log still makes a member unhealthy.
With the wait before a flush removed, `test_a_member_applies_ahead_of_its_log_and_never_flushes_ahead` fails in its case of a full disk.

**Fewer wake-ups** (c633ff6). A profile of the consensus and log threads had 76% of their time in system calls, and no function of ours above 1%. The cost is
in rounds, and not in entries. So an apply, or a leader's own sync, now wakes the consensus thread only if it can have an effect.

Five members of 4 cores on a quiet 32-core machine, 500,000 invoices, 120,000 operations a second for 15 s, in turn, three times
(`tools/peak.py hold --rate 120000 --cores 4 --documents 500000 --hold-seconds 15 --threads`). One commit, with each change switched off by an edit:

| | Read p99, ms | Write p99, ms | Consensus thread, cores: leader | A follower | µs an operation, all five |
|---|---|---|---|---|---|
| Neither | 2.8; 5.2; 3.1 | 8.1; 15.2; 10.9 | 0.41; 0.29; 0.36 | 0.18; 0.12; 0.16 | 92; 83; 88 |
| Apply before sync | 1.5; 4.9; 2.0 | 4.8; 15.1; 7.5 | 0.42; 0.28; 0.39 | 0.19; 0.12; 0.17 | 93; 81; 92 |
| And fewer wake-ups | 2.4; 2.7; 2.0 | 9.7; 11.0; 8.3 | 0.38; 0.34; 0.37 | 0.15; 0.13; 0.14 | 91; 88; 90 |

Applying early lowered both p99s in each round, but the ranges overlap: the host was busy during the second. Fewer wake-ups save a follower about a
sixth of its consensus thread in the other two rounds. That is 1% of the set, and is lost in the total. A slower set makes larger rounds, and so looks cheaper.

**What is left.** The consensus and log threads of all five use 1.7 of 10.8 cores. A write and sync of 8 to 128 KiB cost 130 to 310 µs of processor time on a
busy machine, mostly whatever the size. `O_DIRECT` saved 8 to 34% of that in a stand-alone loop, under 2% of the set, and was not built in. Letting the two
followers that a commit does not need sync later would save up to two syncs in five, but puts the slowest of three disks into every write. It was not built either.
