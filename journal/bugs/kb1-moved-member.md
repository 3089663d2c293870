# KB1: a member that moved to another machine and back lost acknowledged writes

**Found by** the project's own documents, which excluded the case. An independent, model-run check then showed it on real processes.

**How it showed.** A member of three moved to a spare machine, helped to acknowledge an insert, and moved back. It and the third member
elected a leader without that insert.

**Cause.** The first machine's crash mark still matched its old log, so the member started verified. Nothing on that machine can show that
the address ran elsewhere.

**Fix.** The other members know, since the other run needed a `Verify` entry.

- `LogIndex` keeps each address's newest `Verify` nonce, in the log's base and segment summaries too. Only entries from set version 6 on
  count, because older releases drop them.
- A candidate counts a ballot as verified only if its log names no other boot of that member. The leader drops messages of an outdated
  boot, and sends `Outdated`. The member then takes a new nonce in place, removes its mark and is verified again.
- A leader logs no nonce again once another has followed it, so a late message revives none.
- A quorum of every member commits only once each verified voter holds the `Verify` entries. An unverified voter must hold them before it
  is verified. A verified voter that holds such a commit up for 2 s, as while it copies a store, is made unverified.

Why that is enough: take a majority that claims to be verified, and the first `Verify` entry that outdated one of its members. That entry
reached a majority without the member, or every verified voter, so another member of this majority holds it. A log that wins that
member's vote has the entry, and discounts the outdated boot.

**Tests.** The simulator got the fault first: a member swaps disk and mark with a second machine. It failed 12 of 10,000 seeds before the
fix, and none after. `tests/unit/raft/moved_member_test.cc` and `tests/e2e/test_moved_member.py`.

**Cost.** One new message and a longer log base, from set version 6 on. One map lookup for each reply that a leader gets. When a member
reboots while another, verified one is copying or far behind, writes wait 2 s longer.

**Considered and dropped.** Ordering boots by the position of their `Verify` entry needed a new field in every message and in the mark.
Making every voter hold the `Verify` entries would have stopped writes for the whole of an empty member's copy.

**What remains.** A set of one has no other member to ask. The protection begins when the set version reaches 6. The leader then
records every current boot, which outdates the marks of earlier moves too.
