#include "replica/majority_room.h"

#include <algorithm>
#include <vector>

#include "replica/space.h"

namespace underway::replica {
namespace {

// A quarter of an hour of writes. A member that is further behind is taken to be only that far.
constexpr size_t kMostMarks = 4500;
constexpr uint64_t kUnlimited = UINT64_MAX / 2;
// What a member that does not call itself short of space has at least, above its flushes.
constexpr uint64_t kLeastMarginBytes = 32 << 20;

// Releases up to 0.6.0 say only whether they are short. Members usually have alike disks.
Room Assumed(const MemberStatus& member, const Room& own) {
  const uint64_t least = member.short_of_space ? 0 : kLeastMarginBytes;
  return {std::max(own.writes, least), std::max(own.deletes, least),
          std::max(own.copies, least / 2), std::min(own.applied, member.applied)};
}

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
    Room room = member.id == self ? own : member.room.value_or(Assumed(member, own));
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
