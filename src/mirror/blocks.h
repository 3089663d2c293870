// A set's record of why it refuses writes, which changes only by compare-and-set.
//
// Invariant: a block's epoch only rises, and a block that covers data only ever replaces another of
// its name. So a request that comes late changes nothing, or leaves a harmless reservation.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mirror/link.h"

namespace underway::mirror {

using catalog::WriteBlock;

// The epochs of a source's block. Those of release 0.6.0 have 0, and count as sealed.
inline constexpr int64_t kNoBlock = -1;
inline constexpr int64_t kReserved = 1;  // It covers nothing yet.
inline constexpr int64_t kPausing = 2;
inline constexpr int64_t kSealed = catalog::kSealedEpoch;  // The target may have been opened.

// Anyone may lift such a block without asking the target, since its seal then fails.
inline bool IsUnsealed(const WriteBlock& block) {
  return !block.incoming && (block.epoch == kReserved || block.epoch == kPausing);
}
inline WriteBlock Reservation(const std::string& name) {
  return {name, kReserved, {.database = "admin"}};
}
inline bool IsReservation(const WriteBlock& block) {
  return IsUnsealed(block) && block.epoch == kReserved;
}

// Throws Halt if the set's leader cannot compare and set.
void RequireConditionalBlocks(Link& link);

// Whether its blocks can name a firm's new set and its keys, which needs set version 9.
bool KnowsDepartures(Link& link);

// On MongoDB, a block that no mirror accounts for has no name.
std::vector<WriteBlock> ListBlocks(Link& link);
std::optional<WriteBlock> FindBlock(Link& link, const std::string& name);
// Returns a cluster time after every write that the block has let through, or nothing if the block
// of that name had another epoch than `if_epoch`. It may be repeated.
std::optional<uint64_t> SetBlock(Link& link, const WriteBlock& block, int64_t if_epoch);
// False if it has another epoch by now, or has gone.
bool LiftBlock(Link& link, const WriteBlock& block);
// Returns whether it lifted the block, so that its pause cannot pass.
bool LiftIfUnsealed(Link& link, const std::string& name);

}  // namespace underway::mirror
