// Whether this member makes progress. A heartbeat shows only that a process runs.
//
// A member is measured against the majority and never against a fixed speed, so a set that is slow
// everywhere stays healthy. It takes the end of the leader's log as its target, and is late if it
// needs much longer than a majority did to sync and apply that far. Then it takes the next target.
#pragma once

#include <optional>
#include <random>

#include "raft/node_state.h"
#include "raft/status.h"

namespace underway::raft {

// What the leader of the current term knows of the set.
struct SetProgress {
  Position last = 0;
  LogPoint commit;
  Position majority_applied = 0;
};

class HealthMonitor {
 public:
  explicit HealthMonitor(const NodeState& state) : node_(state) {}

  // From a heartbeat, or from this member as leader.
  void Hear(const SetProgress& set);
  // A deposed leader may still send heartbeats. So to be caught up, this member must also apply a
  // position that a quorum has confirmed since it started. Returns the id of a ReadRequest for one,
  // if that is due.
  std::optional<uint64_t> TakeQuestion();
  void OnAnswer(uint64_t id, Position position);
  // From this member as leader.
  void OnConfirmed(Position position);
  // For HeartbeatReply::equipped_at. A member that lacks a unique index needs the answer to a
  // question that it asked after saying so, which the leader may withhold (leader_indexes.cc).
  Position ReportIndexes();
  void OnSnapshotInstalled();
  // After every batch of events.
  void Update();

  // Never kStalled, which only a leader can tell.
  Health health() const;
  // Whether it has been healthy since it started or took a copy. If so, it holds every write that
  // was acknowledged before then.
  bool caught_up() const { return caught_up_; }
  // Whether committed entries have waited `ticks` with no move, and it is that late.
  bool Stuck(uint64_t ticks) const;

 private:
  struct Target {
    Position position;
    uint64_t set_at;
    uint64_t majority_reached_at = 0;
  };

  void NoteTerm();
  bool IndexesSettled() const;
  bool CutOff() const;
  bool Late(uint64_t ticks) const;

  const NodeState& node_;
  Term term_ = node_.term();
  SetProgress set_;
  std::optional<Target> target_;  // Only while the leader of this term is heard.
  uint64_t heard_at_ = 0;
  Position progress_ = 0;  // Both synced and applied.
  uint64_t moved_at_ = 0;
  bool idle_ = true;  // It has all that it knows to be committed.
  bool lagging_ = false;
  bool caught_up_ = false;
  bool told_of_lack_ = false;  // The leader of this term, in its last report.
  bool may_lack_ = false;
  std::optional<Position> confirmed_;
  uint64_t question_ = std::mt19937_64(~node_.options.random_seed)();
  uint64_t ask_at_ = 0;
};

}  // namespace underway::raft
