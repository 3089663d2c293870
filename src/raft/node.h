// One member's share of Raft, as a pure state machine: events in, Effects out.
//
// Invariant: a committed entry is in the log of every later leader, provided that at most a
// minority of disks are stale at once. A disk is stale from when it loses synced data until its
// member is verified again. docs/replication.md gives the argument.
//
// No I/O, clock or thread; not thread-safe. Feed it any number of events, then call TakeEffects:
// whatever arrives between two calls shares one write, one Append per follower and one read round.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "raft/effects.h"
#include "raft/options.h"
#include "raft/routes.h"
#include "raft/status.h"

namespace underway::raft {

class Node {
 public:
  Node(Options options, Recovered recovered);
  ~Node();

  // Replaces the contents of `effects`, reusing its memory.
  void TakeEffects(Effects& effects);

  // Every kTickInterval. The wall clock only sets the time base of a founded or forced set.
  void Tick(uint64_t wall_seconds);
  // Optional: the wall clock was corrected between two ticks.
  void OnClock(uint64_t wall_seconds);
  void Step(const MemberId& from, Message message);
  // Optional: appends to `peer` were dropped, so resend without waiting for a timeout.
  void OnAppendsLost(const MemberId& peer);
  // Optional: `peer` has closed the connection that its heartbeats come by, so it may have died.
  void OnPeerClosed(const MemberId& peer);
  // Optional: a new connection to `peer` was refused. After OnPeerClosed, it is taken for dead.
  void OnPeerRefused(const MemberId& peer);
  // Optional: many more bytes of appends have reached `peer`, so its link is at worst slow.
  void OnAppendsMoving(const MemberId& peer);
  // Optional: likewise, they have reached the bridge to `peer`.
  void OnAppendsMovingToward(const MemberId& peer);
  // Optional, before each Tick on a leader.
  void OnLinks(BrokenLinks broken);
  // `from` lists this member in the set `set_id`, which is zero if it has none. It is `ours` if the
  // seeds name a majority of it. Members tell each other so several times a second.
  void OnRoster(const MemberId& from, uint64_t set_id, bool ours);

  // Optional, before each Tick: how long the oldest unfinished read of the store has taken.
  void OnReadWait(uint64_t ticks);
  // Optional, before each Tick.
  void OnStoreState(const StoreState& store);
  // Optional, on the leader of `term`: what it and the others have, as far as that is known.
  void OnIndexes(Term term, IndexRatings indexes);

  // Every Write up to `write_id` is synced. If verified(), the crash mark must cover it first.
  // This and OnApplied return whether effects may follow. If not, taking them can wait for the next
  // event, which saves waking a thread.
  bool OnPersisted(uint64_t write_id);
  // `entries` may be short, or empty if they have been trimmed or replaced meanwhile.
  void OnLoaded(uint64_t load_id, std::vector<Entry> entries);
  bool OnApplied(Position position);
  // Forgets the log up to `position`, which is applied and durable. Take log().BaseAt(position) to
  // the disk.
  void Compact(Position position);
  // The store is now at `applied` and the durable log is `log`, which holds committed entries only.
  // Before switching, the driver finishes the writes and the applying that it was given.
  void OnSnapshotInstalled(LogIndex log, Position applied);
  void OnSnapshotAbandoned();
  // Whether to abandon the copy: it is only for the unique indexes, and the set commits nothing.
  bool copy_called_off() const;

  // Nothing unless accepts_proposals(). The caller bounds what it leaves uncommitted.
  std::optional<Position> Propose(Payload payload);
  // Starts a linearizable read, on the leader or through it. Returns a ticket for Effects::reads;
  // tickets never fall, and reads that share a round share one.
  uint64_t RequestRead();
  // One round is in flight at a time, and later reads queue for the next. Hurrying them starts it
  // now, which saves them up to a round trip.
  bool reads_queued() const;
  void HurryReads();
  // How many members the leader knows to have applied `position`; 0 on any other member. From now
  // on they tell it as soon as they have.
  size_t CountApplied(Position position);
  // Best effort, also from the leader to itself. Only a verified member's notes are delivered.
  void SendNote(std::string text);

  // These four throw Error, with the reason, when they refuse.

  // Logs an empty entry, and returns its position. A later removal counts only on members that have
  // synced it: one that has just died, or whose disk is full, looks well until it is given work.
  Position CallRoll();
  // Returns the position of the new configuration.
  Position ChangeMembership(const MembershipChange& change);
  // Pauses proposals and hands leadership to `target`, or to the best follower if that is empty.
  // If that has not happened within two election timeouts, this leader carries on, or with
  // `force` steps down. It first gives notice: it takes proposals as Status::leaving.
  void TransferLeadership(const MemberId& target, bool force = false);
  // Makes `voters`, this member among them, the whole set. All of them must be running; the one
  // with the best log becomes leader. Entries that none of them holds are lost. It has worked once
  // the committed configuration has a greater time base, and lapses after 30 seconds otherwise.
  // Returns the attempt's number.
  uint64_t Force(std::vector<MemberId> voters);

  // Ends the attempt. False if it may still work, since a ballot for it may be on its way.
  bool AbandonForce(uint64_t attempt);

  // Lets a handover go on from its notice.
  void EndNotice();
  // Keeps its priority from bringing the lead back to this member for so long.
  void WaivePriority(uint64_t ticks);

  Role role() const;
  Term term() const;
  const MemberId& leader() const;  // Empty if unknown.
  bool accepts_proposals() const;  // Leads, and is not handing over.
  bool leaving() const;            // See Status::leaving.
  bool in_notice() const;          // A handover waits for EndNotice.
  bool serves_as_leader() const;   // Leads, and did not win with priority 0.
  // On the leader, the position of its term's first entry; otherwise 0.
  Position term_start() const;
  // Changes if the set has outdated this boot. The driver then removes the crash mark, before it
  // sends any message.
  uint64_t nonce() const;
  // Reverts only with a change of nonce. The driver creates the crash mark on seeing it.
  bool verified() const;
  // Verified, caught up with a leader since it started, and not left behind by a forced set.
  bool readable() const;
  bool diverged() const;  // See Follower::diverged.
  Health health() const;
  Position commit() const;
  Position durable_commit() const;  // Committed, and synced in this log.
  const LogIndex& log() const;
  Status status() const;

 private:
  class Machine;
  std::unique_ptr<Machine> machine_;
};

Error NeedsNoForce(const MemberId& leader);

}  // namespace underway::raft
