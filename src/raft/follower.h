// Follows the leader of one term.
//
// Invariant: it acknowledges only entries that equal the leader's and are durable, and only once
// the term is durable too. Heartbeats are answered at once, whatever the disk is doing.
#pragma once

#include "raft/health.h"
#include "raft/node_state.h"

namespace underway::raft {

class Follower {
 public:
  Follower(NodeState& state, HealthMonitor& health, MemberId leader)
      : node_(state), health_(health), leader_(std::move(leader)) {}

  const MemberId& leader() const { return leader_; }
  Position awaited() const { return awaited_; }

  void On(Append& append);
  void On(const Heartbeat& heartbeat);
  void On(SnapshotOrder& order);
  // The log has been replaced by a snapshot.
  void Restart() {
    diverged_ = false;
    matched_ = acknowledged_ = 0;
  }
  void OnNonceRenewed() { verify_position_ = 0; }
  void Flush();

  // Its log is of another history than the leader's, so it takes no entries until it has a copy.
  bool diverged() const { return diverged_; }

 private:
  enum class Match : uint8_t { kSame, kDiffers, kUnknown };

  // Compares an entry of the leader's with this log's, and notes if they have diverged.
  Match Compare(LogPoint point, std::optional<uint64_t> history_id);
  bool MayReplace(Position position) const;  // The entry there, and all after it.
  bool DeclinesEntries() const;
  // False if they show that this log has diverged.
  bool Accept(std::vector<Entry>& entries);
  void Refuse(const Append& append);
  void LearnCommit(Position position);
  void OnLeaderCommitted();
  Position DurableMatch() const;
  HeartbeatReply Report();
  Condition OwnCondition() const;

  NodeState& node_;
  HealthMonitor& health_;
  const MemberId leader_;
  const uint64_t began_at_ = node_.now;
  Position matched_ = 0;  // The log equals the leader's up to here.
  Position leader_commit_ = 0;
  Position majority_applied_ = 0;
  uint64_t set_moved_at_ = node_.now;  // The leader committed, or had nothing to commit.
  Position verify_position_ = 0;
  Position acknowledged_ = 0;
  uint64_t round_ = 0;
  Position awaited_ = 0;
  Position reported_applied_ = 0;
  uint64_t stream_ = 0;
  bool diverged_ = false;
  bool owes_reply_ = false;
};

}  // namespace underway::raft
