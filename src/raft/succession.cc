#include "raft/succession.h"

#include <algorithm>

#include "raft/quorum.h"

namespace underway::raft {
namespace {

// Time for a pre-vote across a continent, and for the request for votes that follows it.
constexpr uint64_t kTurnTicks = 3;

}  // namespace

void Succession::OnLeaderHeard(const MemberId& leader) {
  if (leader != leader_) {
    leader_ = leader;
    line_.clear();
  }
  claims_.clear();
  lost_at_ = 0;
}

void Succession::OnLeaderLost() {
  if (lost_at_ == 0) lost_at_ = node_.now;
}

bool Succession::OnClaim(const MemberId& rival, LogPoint last) {
  if (leader_.empty() || !node_.config().IsVoter(rival)) return false;
  return claims_.insert_or_assign(rival, last).second && lost_at_ != 0;
}

std::vector<MemberId> Succession::Line() const {
  std::vector<MemberId> line = line_.empty() ? node_.config().Voters() : line_;
  std::erase(line, leader_);
  return line;
}

bool Succession::MayWin(const MemberId& rival, const std::vector<MemberId>& line) const {
  const auto claim = claims_.find(rival);
  if (claim == claims_.end()) return true;
  const size_t votes = std::ranges::count_if(line, [&](const MemberId& voter) {
    if (voter == node_.self()) return node_.index().last() <= claim->second;
    return !claims_.contains(voter) || claims_.at(voter) <= claim->second;
  });
  return votes >= MajorityOf(node_.config().Voters().size());
}

bool Succession::IsOwnTurn() const {
  if (leader_.empty()) return true;
  const std::vector<MemberId> line = Line();
  // The leader's line allows for all that the leader has been told.
  const bool goes_last = line_.empty() ? node_.defers() : node_.replays();
  uint64_t turn_at = lost_at_;
  for (const MemberId& rival : line) {
    if (rival == node_.self()) {
      if (!goes_last) break;
    } else if (MayWin(rival, line)) {
      turn_at += goes_last ? 2 * kTurnTicks : kTurnTicks;
    }
  }
  return node_.now >= turn_at;
}

}  // namespace underway::raft
