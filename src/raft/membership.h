// The rules for making one configuration from another.
//
// Invariant: consecutive configurations differ by at most one voter, unless forced, and every
// member's `--members` names a majority of the voters. A wiped member can found a set only with
// all whom it names, so one of those always remembers this set and refuses.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "raft/config.h"

namespace underway::raft {

// Throws unless it is 1 to kMaxVoters, or with `spare` one more, as in a running set.
void CheckVoterCount(size_t count, bool spare = false);
// Throws if it has over kMaxMembers, or no voter that can lead.
void CheckSizeAndPriorities(const Config& config);
// Sorts, removes repeats, and checks the count.
std::vector<MemberId> CheckedVoters(std::vector<MemberId> voters);

Config FoundingConfig(const std::vector<MemberId>& seeds, uint64_t set_id, uint64_t wall_seconds);

// `last` is the end of the log, so that the new time base is above every time handed out. Each
// of `voters` becomes one that can lead.
Config ForcedConfig(const Config& current, const std::vector<MemberId>& voters, Position last,
                    uint64_t wall_seconds);

// Throws if the change makes no sense or breaks the invariant.
Config ChangedConfig(Config current, const MembershipChange& change);

// Gives a joining member its vote. Check the result with SeedsProblem.
Config PromotedConfig(Config current, const MemberId& member);

// Whether one more voter would let one more disk be stale. Every voter must then know of the joiner
// first, or those that do not could form a quorum of every member with the stale disks.
bool PromotionRaisesBound(const Config& config);

// Says which member's `--members` breaks the invariant, if any does.
std::optional<std::string> SeedsProblem(const Config& config);

}  // namespace underway::raft
