#include "replica/space.h"

#include <algorithm>

#include "raft/quorum.h"

namespace underway::replica {
namespace {

constexpr std::string_view kNearlyFull = "the set's disks are nearly full";

}  // namespace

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

bool IsWorthAStandstill(const MemberStatus& receiver) {
  return !receiver.learner && receiver.state != State::kSecondary &&
         receiver.state != State::kPrimary;
}

Room RoomOfMajority(std::span<const MemberStatus> members, const Room& assumed) {
  const size_t majority = raft::MajorityOf(std::ranges::count(members, true, &MemberStatus::voter));
  Room room;
  std::vector<uint64_t> bytes;
  for (const auto use : {&Room::writes, &Room::deletes, &Room::copies}) {
    bytes.clear();
    for (const MemberStatus& member : members) {
      if (member.voter && member.reachable) bytes.push_back(member.room.value_or(assumed).*use);
    }
    std::ranges::sort(bytes, std::greater());
    if (bytes.size() >= majority) room.*use = bytes[majority - 1];
  }
  return room;
}

Error NearlyFull(std::string_view consequence) {
  return {Code::kOutOfDiskSpace, fmt::format("{}, so {}", kNearlyFull, consequence)};
}

bool IsNearlyFull(const Error& error) {
  return error.code() == Code::kOutOfDiskSpace &&
         std::string_view(error.what()).starts_with(kNearlyFull);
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
