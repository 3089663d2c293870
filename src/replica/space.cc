#include "replica/space.h"

#include "raft/quorum.h"

namespace underway::replica {

bool SetIsFull(std::span<const MemberStatus> members) {
  size_t voters = 0;
  size_t roomy = 0;
  bool any_short = false;
  for (const MemberStatus& member : members) {
    if (member.reachable && member.needs_standstill) return true;
    if (!member.voter) continue;
    ++voters;
    if (!member.reachable) continue;
    any_short |= member.short_of_space;
    roomy += !member.short_of_space;
  }
  return any_short && roomy < raft::MajorityOf(voters);
}

std::vector<MemberId> JoinersWithoutRoom(std::vector<MemberStatus> members) {
  std::vector<MemberId> joiners;
  if (SetIsFull(members)) return joiners;  // No vote makes that worse.
  for (MemberStatus& member : members) {
    if (member.voter || (member.heard && !member.short_of_space)) continue;
    member.voter = member.reachable = member.short_of_space = true;
    if (SetIsFull(members)) joiners.push_back(member.id);
    member.voter = member.reachable = false;
  }
  return joiners;
}

}  // namespace underway::replica
