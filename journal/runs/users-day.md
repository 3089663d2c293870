# The user's day, on release 0.6.0

## The questions that need more than one machine

1. Does a whole day keep every promise when five members each hold 50 million documents, more than their memory? Five such stores, a sixth for
   the replacement, a MongoDB source, an archive and a restore need over 100 GB of disk. The one machine had 60 GB, shared with other work.
2. Does a job of over an hour end, through kills, when each member has a throttled disk of its own? The one machine has one disk.

The smallest cluster for the first is six members, a source and a client. For the second it is five members and a client.
The rehearsal of the day and the fleet of 40 sets run as processes on one machine.

## The method

[`tools/scale`](../../tools/scale/README.md#a-users-day) has the commands. All machines were AMD EPYC virtual machines, whose speed varies by up to 2x, with a round trip of about 2 ms between any two.
Each member had 4 cores and `--cache-mb 1400`. A file in memory took all but 4.5 GiB of its machine's memory. The 50 million documents of 200 bytes make 10 GB, and a store of 9 GB with their indexes.
The members were in three zones, as [the manual](../../docs/zones.md#three-zones) advises, with no added delay. They ran without TLS or logins.

All documents came from a MongoDB 7.0.34 of one member, which served 3,000 operations a second until the mirror finished. The set then served 12,000, a sixth of them writes.
One member at a time was killed for 1 to 10 s, from the mirror's start until the lost zone was back. The mirror and the archiver were each killed once.
The leader's zone was cut off for two minutes, and its programs were killed. Its members returned without their crash marks, but their disks lost no unsynced writes.
Kills went on meanwhile, so each one left no majority.

| What | How it was checked |
|---|---|
| Answers | `underway bench` checked each against its ledger, and at the end compared every firm's totals and validated every index on each member |
| The mirror | Besides `mirror finish`, sums over the ids, revisions and due dates of both copies had to agree |
| The stream | Tokens had to rise, and each event had to follow from the last one of its document. The copy's sums plus all events had to give the set's final sums |
| A restore | Its sums had to equal those of the stream's events before its time. It had to hold each transaction acknowledged before that time, none begun later, and no half |
| The members | `underway index verify` compared them at one position |

To test the checker, a rehearsal restored 50 ms late, restored 50 ms early, and dropped one event. It reported all three.
The restored members were checked for their documents only, and stopped before their own builds and migration had ended.

## The day on the final source

This ran once, on `b0e12d31`, and took 30 minutes. Every check passed, and every command succeeded at its first try. The source had 6 cores, and the client 8. The restores went to memory.

| Step | Seconds | Result |
|---|--:|---|
| Mirror: the copy, killed once | 331 | The source's 1,341,768 answers were right |
| Mirror: the comparison and the finish | 157 | Writes paused for 0.27 s, and the source then refused 434, as it must. The sums of 50,000,332 documents agreed |
| Start the stream and the traffic, and take the archive's base of 6.2 GiB | 161 | The first donor was killed, so the base was taken again from another |
| An index | 43 | The leader was killed in its scan |
| A unique index | 14 | |
| Replace a member | 77 | |
| Migrate, until the command returned | 448 | Members waited for their turns, for lack of disk space. A majority was done after about 315 s |
| Restore to the middle of the migration | 16 | It matched 924,133 events and 15,628 transactions |
| Lose the leader's zone | 120 | Its two members served again 2.9 s after they were started |
| Restore to a time in that loss | 11 | It matched 1,592,389 events and 21,629 transactions |
| Audit every member | 193 | All five had 50,001,387 documents, the right totals and four valid indexes |
| `index verify` | 169 | All five agreed |

| Over the day | |
|---|---|
| Kills besides the zone's; of the leader; of a process that was not yet or no longer in the set | 36; 22; 2 |
| The set's answers checked; wrong; failed; retried | 10,029,605; 0; 0; 5,021 |
| Events; out of order or not following from the last | 1,716,664; 0 |
| Transactions; lost, halved or unacknowledged | 22,531; 0 |
| The stream's worst lag, which began 6 s into the loss of the zone | **23 s** |
| Oldest checkpoint as a job advanced | 4.9 s |
| Longest time from a restart until `percent` rose again | 5.2 s |
| Longest time from a restart until a member served | 8.2 s, during the mirror's copy |
| Peak memory of a member | 1,786 MiB |

| At 12,000 operations a second, with kills | Read and write p99 of the median ten seconds, ms | Longest pause in writes, s |
|---|---|--:|
| During the archive's base | 36 and 42 | 0.59 |
| The builds | 35 and 38 | 0.07 |
| The replacement | 23 and 26 | 0.45 |
| The migration | 23 and 47 | 0.90 |
| The lost zone | 82 and 110 | **9.9** |

Cutting off the zone paused writes for 1.2 s. Three kills then each left two members of five, for 6.9, 10.8 and 4.0 s until the killed one served. Writes paused for 5.6, 9.9 and 2.5 s.
The day has no period without a job or a copy, so it gives no normal p99.

No member logged an error. RocksDB slowed one member's writes once, during the mirror's copy.
One leader showed a `checkpointAgeSeconds` of 73 when it was killed. It had finished its work and was waiting for its turn to switch, and it was done 4 s after its restart.

## Days before the final source

Three days were run, but **their raw records were lost** before they were committed, and so was the table that compared them. Only these figures survive, from one day on `b56417d9`.
We claim nothing for the other two days.

| Step | Result |
|---|---|
| Mirror 50 million documents | 214 s |
| An index; a unique index | 21 s; 13 s |
| Replace a member | 77 s |
| Migrate | 289 s |
| Through all that and a lost zone | 8.6 million answers, 1.5 million events and two restores were right |

These notes were written while the records still existed. So were the next two sections, whose raw records were lost too.

- **In the first run the stream once fell 120 s behind**, and lost nothing. That run did not record when, so the cause is inferred. The client's `serverSelectionTimeoutMS` was 120,000.
  If a stream's member is killed or removed while the application handles a batch, PyMongo 4.18 waits that whole time for the same member before it resumes elsewhere. Both cases repeat on one machine.
  Our first guess was the lost zone, but 16 streams resumed within 10 to 30 s of a second partition. [Applications](../../docs/applications.md) now has the advice.
- **The first run's `index verify` failed through our mistake.** That second partition began during its last collection, of one document. The invoices had passed on all five.
- **The migration ran a minority at a time**, since the disks had no room for more. So it took three turns of about two minutes.

## Ninety minutes on capped disks

Five members of 2 cores, with the same memory and cache and 16 MiB of log retention, migrated 50 million documents to format 2. Flat out from a cold cache, the set served 17,000 operations a second after three minutes
at a cap of 10 MiB/s. It was then offered 8,000 throughout. The job began on `b56417d9`, and the members restarted on `7f832864` between minutes 61 and 77.

| One run | |
|---|---|
| Cap, each way | 10 MiB/s for 71 minutes, and then 25 to end on time |
| Complete on a majority; on every member | 86 min; 90 min |
| Kills; of the leader | 20; 10 |
| A member down past retention for; its one copy took | 14 min; 24 min |
| Oldest checkpoint as the job advanced; at a kill; of any working member | 9.7 s; 5.0 s; **11.8 s** |
| Longest time from a restart until `percent` rose again | 7.7 s |
| Read and write p99 of the median ten seconds, at the lower cap | 16 and 42 ms |
| Longest pause in writes; furthest behind schedule | **5.7 s**; 20 s |
| The same, without the 40 s in which we copied the new binary onto the capped disks | 0.35 s; 4.3 s |
| Peak memory of a member | 1,401 MiB |
| Answers checked; wrong; failed | 46,319,440; 0; 0 |
| Totals match, and every index validates | All five |

No job started over, and no member logged an error. There was no partition or power cut. Two members had a checkpoint over 10 s old, and the oldest of each fell in the copy of the binary.

**At 10 MiB/s the merge crawled.** Two members gained 1.5 points of `percent` in 14 minutes, and `secondsLeft` rose to over three hours. Their disks wrote at the cap, mostly for the log and for compactions,
and the side buffer grew to 12 million records. We do not know whether it would have ended at that cap. At 25 MiB/s the first of them was done in 12 minutes.

**A migration's `percent` does not follow the phases of a build.** Its scan ran to about 73, and its merge from there to about 80. The comparison began near 90.

## Forty sets on one machine

Two hundred members ran as processes on 8 cores, with their files in memory, on `b56417d9`. Each set had 10,000 documents and served 50 operations a second. Each command was interrupted when a quarter of the sets were done, and run again.

| | Faults about 35 s apart in each set, `--parallel 8` | About 14 s apart, `--parallel 4` |
|---|---|---|
| `fleet index create`, both attempts | 0.6 + 5.2 s | 1.5 + 8.2 s |
| `fleet migrate`, both attempts | 2.3 + 6.3 s | 5.7 + 12.8 s |
| Then until every member, asked directly, has both | 6.8 s | 9.4 s |
| Pauses; kills; of those, with an emptied disk | 19; 31; 5 | 75; 105; 27 |
| Answers checked; wrong; failed | 116,356; 0; 0 | 154,240; 0; 0 |
| Longest pause in writes | 1.5 s | 1.0 s |
| Members whose totals match and whose indexes validate | 200 | 200 |

The jobs are so short that only one kill in each run met a member in one. The median member took 52 MiB, and `fleet status` took 0.1 s.

A first try on two shared cores overloaded them. Both commands ended, in 32 and 81 s, but the driver's check of every member ran out of time, and the run was ended before its audit.
