#include "replica/majority_room.h"

#include <algorithm>
#include <vector>

#include "replica/space.h"

namespace underway::replica {
namespace {

// A quarter of an hour of writes. A member that is further behind is taken to be only that far.
constexpr size_t kMostMarks = 4500;
constexpr uint64_t kUnlimited = UINT64_MAX / 2;

}  // namespace

uint64_t MajorityRoom::CountedThrough(Position position) const {
  const auto after =
      std::ranges::upper_bound(marks_, position, {}, &std::pair<Position, uint64_t>::first);
  return (after == marks_.begin() ? after : std::prev(after))->second;
}

void MajorityRoom::Update(std::span<const MemberStatus> members, const MemberId& self,
                          const Room& own, uint64_t counted, Position last) {
  while (!marks_.empty() && marks_.back().first >= last) marks_.pop_back();
  if (marks_.empty() || marks_.back().second != counted) {
    marks_.emplace_back(last, counted);
  }
  if (marks_.size() > kMostMarks) marks_.pop_front();

  // With each member's room as the count at which it is used up.
  std::vector<MemberStatus> rooms, limits;
  for (const MemberStatus& member : members) {
    Room room = member.id == self ? own : member.room.value_or(own);
    rooms.push_back({.voter = member.voter, .reachable = member.reachable, .room = room});
    const uint64_t covered = CountedThrough(room.applied);
    room.writes = std::min(room.writes, kUnlimited) + covered;
    room.deletes = std::min(room.deletes, kUnlimited) + covered;
    limits.push_back({.voter = member.voter, .reachable = member.reachable, .room = room});
  }
  const Room room = RoomOfMajority(rooms, {});
  const Room limit = RoomOfMajority(limits, {});
  writes_ = room.writes;
  deletes_ = room.deletes;
  copies_ = room.copies;
  covered_writes_ = room.writes >= kUnlimited ? counted : limit.writes - room.writes;
  covered_deletes_ = room.deletes >= kUnlimited ? counted : limit.deletes - room.deletes;
}

}  // namespace underway::replica
