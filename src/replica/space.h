// Whether the disks have room for more data.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/error.h"
#include "replica/status.h"

namespace underway::replica {

// Whether writes that add data must be refused: some voter is short of space, and those that are
// reachable and have room are no majority. A minority that runs out only stops itself.
// They are refused too while a copy could not end otherwise, for want of room on its donor.
bool SetIsFull(std::span<const MemberStatus> members);

// Whether the set may refuse writes so that its copy ends. One that is meant to have no vote must
// hold up nothing.
bool IsWorthAStandstill(const MemberStatus& receiver);

// What a majority of the voters can take. One that does not say is taken to have `assumed`. There
// is no limit while no majority is in reach, since nothing commits then.
Room RoomOfMajority(std::span<const MemberStatus> members, const Room& assumed);

// Refuses a write that has logged nothing, unlike the other errors of its code.
Error NearlyFull(std::string_view consequence);
bool IsNearlyFull(const Error& error);

// The members without a vote whose vote would make the set full. One that has not yet told of its
// disk is taken to be short of space.
std::vector<MemberId> JoinersWithoutRoom(std::vector<MemberStatus> members);

// What a member logs in the time that its report of a short disk takes to stop the writes.
class Inflow {
 public:
  // `bytes` were logged since the last call, which comes about five times a second.
  void Add(uint64_t bytes) { recent_ = recent_ - recent_ / 4 + bytes; }
  // Each byte goes to the log, to a flush and to a compaction.
  uint64_t ReserveBytes() const { return 3 * recent_; }

 private:
  uint64_t recent_ = 0;
};

}  // namespace underway::replica
