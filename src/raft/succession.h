// Who stands first when the leader is lost.
//
// The leader names a line of successors in its heartbeats. Each follower that loses it asks for
// pre-votes at once, which also shows its log to the others. The first in line whose log can win
// then stands, so an election takes two round trips and seldom splits. One that is silent or fails
// loses its turn. Safety rests on none of it.
#pragma once

#include <map>
#include <vector>

#include "raft/node_state.h"

namespace underway::raft {

class Succession {
 public:
  explicit Succession(const NodeState& state) : node_(state) {}

  void OnLeaderHeard(const MemberId& leader);
  void SetLine(std::vector<MemberId> line) { line_ = std::move(line); }
  // Starts the turns, unless they have started or there was no leader.
  void OnLeaderLost();
  // Until a leader is heard again, this member waits for nobody.
  void End() { leader_.clear(); }

  // Notes a request for pre-votes. True if the turns have started and it is that member's first.
  bool OnClaim(const MemberId& rival, LogPoint last);
  bool IsOwnTurn() const;

 private:
  std::vector<MemberId> Line() const;
  bool MayWin(const MemberId& rival, const std::vector<MemberId>& line) const;

  const NodeState& node_;
  MemberId leader_;
  std::vector<MemberId> line_;
  std::map<MemberId, LogPoint> claims_;
  uint64_t lost_at_ = 0;
};

}  // namespace underway::raft
