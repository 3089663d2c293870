// One member's part in replication: consensus, the log, the other members and the apply thread.
//
// Invariant: the state machine sees each committed entry in order, and nothing else.
//
// Thread-safe. No call waits for the disk or the network. Every Done runs exactly once, with no
// lock held: on a replica thread, where it must not block, or on the caller's own before the call
// returns if the outcome is already known. Propose runs no callback.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/index_rating.h"
#include "base/set_version.h"
#include "base/stamp.h"
#include "base/types.h"
#include "raft/entry.h"
#include "replica/copy/manifest.h"
#include "replica/handover_notice.h"
#include "replica/majority_clock.h"
#include "replica/options.h"
#include "replica/state_machine.h"
#include "replica/status.h"

namespace underway::log {
class Log;
}

namespace underway::replica {

class MajorityRoom;
// The first bytes that a member sends on a connection, before any TLS. As a MongoDB message length
// they would be past the limit.
inline constexpr std::string_view kPeerMagic = "UWPR";

inline constexpr size_t kMaxPayloadBytes = size_t{64} << 20;

// Nothing if this member cannot say.
using Answerer = std::function<std::optional<std::string>(std::string_view question)>;

class Driver;

class Replica {
 public:
  // Recovers the log. Nothing runs until Start.
  Replica(Options options, StateMachine& machine);
  ~Replica();

  // Before Start. Every handler gets every note.
  void OnNote(std::function<void(const MemberId& from, std::string_view note)> handler);
  // Before Start. It answers another member's Ask, may block, and must outlast Stop.
  void OnQuestion(Answerer answerer);
  // The same for AskForRuns.
  void OnRunRequest(Answerer answerer);

  const Options& options() const;

  void Start();
  // Fails every wait with kInterruptedAtShutdown, as it does later ones, and ends every thread.
  void Stop();

  // --- Writes ---

  // Nonzero while this member leads and its term's first entry is applied. One atomic load.
  Term WritableTerm() const;
  // Appends an entry: call order is log order. Empty if this member does not lead `term`, or is
  // handing it over; nothing was logged then. `payload` holds 1 to kMaxPayloadBytes bytes.
  std::optional<Position> Propose(Term term, std::string payload);
  // Counts the writes in flight beyond one for each entry, by which the leader paces its rounds.
  void CountJoinedWrites(int64_t change);
  // Whether too much is proposed and not yet applied, because apply or a majority lags. Propose
  // still works, so the caller must hold back or refuse new writes. One atomic load.
  bool Congested() const;
  // The error for a write that may add data, while the disks are nearly full. One atomic load.
  std::optional<Error> RefusalToGrow() const;
  MajorityRoom& majority_room();
  // The set version: what every member reads. It is replicated, and never falls. One atomic load.
  int set_version() const;
  // Whether every member reads the entries and messages of `version`. One atomic load.
  bool AllMembersRead(int version) const { return set_version() >= version; }
  // Succeeds once the log that `term` led is applied up to `position` and readers see it. Fails
  // with kInterruptedDueToReplStateChange if leadership ends first; the outcome is then unknown.
  void AwaitCommitted(Term term, Position position, Done done);
  // On the leader: succeeds once `members` members have applied `position`. Fails with
  // kExceededTimeLimit soon after `deadline`, and with kPrimarySteppedDown if leadership ends.
  void AwaitAppliedBy(size_t members, Position position, Deadline deadline, Done done);

  // --- Reads ---

  // Whether this member is verified, in the set and has caught up since it started. One atomic
  // load.
  bool CanRead() const;
  // Readers see every entry up to here. One atomic load.
  Position applied() const;
  // Succeeds once readers see every write acknowledged before this call. A follower asks the
  // leader. Without a quorum it fails, retryably, within seconds.
  void LeaderRead(Done done);
  // Succeeds once applied() reaches `position`. Fails with kExceededTimeLimit soon after
  // `deadline`, and with kNotPrimaryOrSecondary while this member is unhealthy.
  void AwaitApplied(Position position, Deadline deadline, Done done);
  // The same, but soon after that entry is committed, even if apply stalls.
  void AwaitHanded(Position position, Deadline deadline, Done done);

  // The durable log, whose end may not be committed.
  std::shared_ptr<const log::Log> log() const;
  // About `max_bytes` of consecutive applied entries from `first` on: from the log, the history or
  // another member. Empty if `first` is not yet applied and durable here. It blocks. Throws
  // kChangeStreamHistoryLost if no member has it, kDataCorruptionDetected if the only copy is
  // damaged, and a retryable error if a member that may have it cannot say.
  std::vector<raft::Entry> ReadHistory(Position first, size_t max_bytes);

  // --- Time ---

  // For a date or an expiry. It asks the voters' clocks, and needs no leader. Without a majority it
  // gives nothing, within seconds.
  void AskTime(TimeDone done);
  // The estimate, for stamps and ages. This and the rest take no lock.
  const MajorityClock& clock() const;
  // Of the last entry applied.
  Stamp LastStamp() const;
  // The same on every member. Founding or forcing a set puts it above any time known.
  uint64_t ClusterTime(Position position) const;
  // The inverse, or 0 for a time from before the last founding or force. For a second that this
  // member has not reached, it is only some position after applied().
  Position PositionAt(uint64_t cluster_time) const;

  // --- The set ---

  // Best effort. The leader's OnNote handler gets it, also if this member leads.
  void SendToLeader(std::string note);
  // The answer of any other member that has one. It blocks, for seconds if a member hangs.
  std::optional<std::string> Ask(std::string_view question);
  // That member's answer, if it has one, on a connection for bulk. From set version 9. It blocks,
  // but not for long once `cancelled` says so.
  std::optional<std::string> AskForRuns(const MemberId& member, std::string request,
                                        const std::function<bool()>& cancelled);

  Status status() const;
  // While set, a follower tells drivers and the other members that it is recovering.
  void ReportUnhealthy(bool unhealthy);
  // The same, because it lacks an index and cannot keep up with its reads.
  void ReportSwamped(bool swamped);
  // On the leader of `term`, which hands over to a member that has more. See raft/fitness.h.
  void ReportIndexes(Term term, IndexRatings indexes);
  // Calls `listener` after each change of state, term, leader, WritableTerm or membership, on a
  // replica thread. It may be added at any time, and must stay callable until Stop returns.
  void OnStatusChange(std::function<void()> listener);

  // Hands leadership to `target`, or to the fittest member. Succeeds once another
  // member leads, and fails within seconds if none does.
  void StepDown(std::optional<MemberId> target, Done done,
                StepDownMode mode = StepDownMode::kIfReplaced);
  // Keeps its priority from bringing the lead back to this member for so long.
  void WaivePriority(std::chrono::seconds time);
  HandoverNotice& handover_notice();
  // On the leader: makes `members` the set, one change at a time. New voters first catch up as
  // learners. Succeeds once the last change has committed. Asking again continues the work.
  // It fails if the configuration has reached `version`, or a later request contradicts it.
  void ChangeMembership(std::vector<raft::ConfigMember> members, Done done,
                        uint64_t version = UINT64_MAX);
  // On a survivor of a set that has lost its majority: makes `members`, which include this one, the
  // whole set. Acknowledged writes that none of them holds are lost.
  void Force(std::vector<MemberId> members, Done done);

  // --- Backups. These block on the disk, and throw. ---

  // Takes one consistent checkpoint of the store. It is dropped after two idle minutes. Without a
  // leader it includes the end of the log; see log_tail.h. It blocks.
  struct Checkpoint {
    Manifest manifest;
    bool confirmed = false;  // By a leader, to hold every acknowledged write and no other.
  };
  Checkpoint OpenCheckpoint();
  // Up to kChunkBytes of the manifest's file number `file`, paced. Empty only at its end.
  std::string ReadCheckpoint(uint64_t id, size_t file, uint64_t offset);
  // See StateMachine::Recheck.
  void RecheckCheckpoint(uint64_t id, size_t file);
  void CloseCheckpoint(uint64_t id);

  // Takes over an accepted connection whose first bytes are kPeerMagic, still unread (MSG_PEEK).
  void AdoptPeer(int fd);

 private:
  std::unique_ptr<Driver> driver_;
};

}  // namespace underway::replica
