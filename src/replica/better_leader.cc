#include "replica/better_leader.h"

#include <algorithm>

#include "raft/quorum.h"

namespace underway::replica {

std::optional<MemberId> BetterLeader(const Status& status,
                                     const std::function<bool(const MemberStatus&)>& lags) {
  const auto hears = [](const MemberStatus& member, const MemberId& other) {
    return std::ranges::count(member.unheard, other) == 0;
  };
  const auto in_touch = [&](const MemberStatus& member) {
    return member.reachable && hears(member, status.self);
  };
  const size_t voters = std::ranges::count(status.members, true, &MemberStatus::voter);
  for (const MemberStatus& follower : status.members) {
    if (!follower.voter || follower.state != State::kSecondary) continue;
    if (!in_touch(follower) || lags(follower)) continue;
    size_t kept = 0;
    size_t gained = 0;
    for (const MemberStatus& other : status.members) {
      if (!other.voter || !hears(follower, other.id)) continue;
      gained += !in_touch(other);
      kept += in_touch(other) && !lags(other);
    }
    if (gained > 0 && kept + gained >= raft::MajorityOf(voters)) return follower.id;
  }
  return std::nullopt;
}

}  // namespace underway::replica
