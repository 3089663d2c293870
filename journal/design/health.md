# Health means progress

**The problem.** Release 0.3.1 took a heartbeat for health. An independent check showed four faults of that one kind:

| Fault | 0.3.1 |
|---|---|
| The leader loses its packets over 1,400 bytes | No write for 60 s, while `status` says healthy |
| A follower is cut off, or its disk hangs | It stays advertised, and reads hang on it |
| A member has the wrong key file | `status` and `/readyz` pass, so a rolling restart loses the majority |
| A follower restarts under its crash mark | It answers before its first heartbeat, with data 10 to 16 s old |

a1ed740 defines health once, in `raft/health.h`. On loopback with real packet loss, the whole test of the first fault, with the start of the
set, now takes 2.5 s. That of a cut-off follower takes 3.4 s, and that of a frozen file system 4.7 s (one run each, on a busy machine).

The fault suite now stalls a leader and a follower after each sweep. On f3dbfd6 it passed, and each stall took 1.2 to 5.3 s from the fault until the
member was back. The longest was a leader's hung disk: it hands over after 2 s, and is then judged afresh as a follower.

## A follower

A member takes the end of the leader's log as a target, and notes when a majority has applied it. It is late if it needs over 3 s and over
three times as long as the majority did. Only the last row below was built; the others were rejected on paper.

| Yardstick | Why not |
|---|---|
| A fixed lag behind the leader's commit | When every member applies slowly, all followers drop out together, and the leader gets every read |
| A fixed lag behind the majority | Equal disks with syncs of 4.5 s differ by up to one sync, by their phase alone. `Health.ASetThatIsSlowEverywhereKeepsItsLeaderAndReaders` has that case |
| A queue of timed positions | More exact, but needs a bound of its own. One target at a time is a few words of state, and also replaces the separate rule for catching up after a start |
| **The majority's own time, with a floor** | |

Heartbeats of set version 4 carry the majority's position. Under a leader of 0.3.1 the commit position stands in for it.

**The price.** A member cannot tell being cut off from the death of the others. Refused connections would be a sign, but a firewall that rejects
gives the same one. So the survivors of a lost majority are no longer advertised. They still answer a direct connection.

## A leader

| Who decides | |
|---|---|
| Followers that get no entries stand by themselves | Needs no new message, and works under an old leader. But one follower that does get entries refuses the pre-vote and has the best log, and nobody knows whether another leader would do better. Not built |
| **The leader** | It knows who has received what, and who has synced it |

Entries that are received and not synced would wait under any leader, so the leader stays. The old rule, to step down after 10 s of a hung sync
in any case, is gone. Three details took thought:

- **A large entry on a slow link** looks like a lost one. The transport therefore reports when a peer's kernel acknowledges more bytes. That counts
  only until the connection has broken twice, or an entry that is cut off again and again would pass for progress.
- **The successor may need the old leader's vote**, as in a set of three with one member down, and has a shorter log. Nobody but the leader has counted
  its copy of its own uncommitted entries. Once it has left its term it may vote as if a crash had lost them.
- **Not winning back.** It waits one more election timeout, and declines the first two requests to take over. A leader asks its followers in turn, so
  the third request comes only if nobody else will do. Refusing outright would break `step-down --to` for ten minutes after one slow sync.

The simulator's first run of its new liveness check failed 22 seeds of 5,000. In the one that showed it, a member with a hung disk installed a copy of a
store, which the simulated disk allowed. With copies waiting for the disk too, none failed. With yielding switched off, 79 seeds of 500 fail.

A run of 100,000 seeds then failed six. In four a leader yielded without a fault, since its wait for the commit counted as time stuck; it no longer does.
In two the simulated donor read its log past what was durable, which had been safe only while apply waited for the sync. The shipped donor stops there.
With both mended, all 100,000 pass.

## The set version

Release 0.3.1 had three gates: the version of entries, from each member's last status report; the protocol's, for packed messages; and objections to
old joiners, passed from the driver into consensus. A member that had not reported since the leader started counted as the oldest release.

The version is now a field at the end of the configuration, which 0.3.1 skips. A leader raises it once all have reported more. Refusing an older
member at the handshake was the first plan, but a removed member keeps its connections. So the leader sends it no entries, and it no longer stops at
one that it cannot read.

## Two open questions

**`test_sigterm_hands_leadership_over_first` failed once on starved cores.** Its logs were not kept, and starving 0.3.1 did not repeat it: it passed 64 runs
on one core beside 2 to 30 busy loops. Reading gave three ways to fail, all of which need a stall of most of a second:

1. The followers have been silent for 0.8 s when the handover begins. The leader refused at once, and stopped. Pausing the followers shows this on 0.3.1
   ("stopping without a successor"), and is now `test_a_leader_that_stops_waits_for_followers_that_are_slow_to_answer`.
2. The one follower that was asked did not stand within 1.6 s. No other was asked.
3. The election outlasted 4 s, and that was reported as success.

A leader that stops now goes on trying for all 4 s, and asks each follower in turn (ed7d92e). Which of the three struck that once is not known.

**The upgrade run that missed its deadline** was put down to the suite. Its record also showed a fault of the system: 35 copies of a store, and a member
that fell from a finished migration to 38%. A member chose its donor by indexes alone, so it could trade a migrated store for one that had barely begun.
It now prefers a donor that has migrated (a1ed740); `test_a_copy_comes_from_a_member_that_has_migrated` fails on 0.3.1. With the deadline unchanged, one run
of the same seed from 0.3.1 passed: five minutes, 79 faults, 23 copies, all five upgraded. A seed does not fix timing, and migrations have changed too, so
that run alone proves little.
