// Finds what would leave some data with two writers, or with none, if a mirror were finished.
#pragma once

#include "mirror/plan.h"

namespace underway::mirror {

// The values of --accept. Only an operator can know that these are safe on MongoDB.
inline constexpr const char* kBlockingOthers = "blocking-others";
inline constexpr const char* kOpeningOthers = "opening-others";
inline constexpr const char* kUnblockedUsers = "unblocked-users";
inline constexpr const char* kUncheckedMembers = "unchecked-members";
inline constexpr const char* kUnknownBlock = "unknown-block";
inline constexpr const char* kLateLift = "late-lift";
inline constexpr const char* kLateChange = "late-change";

// Looks for other mirrors' blocks on a mirror's data in its source. It remembers those that it has
// cleared, since that may take a scan.
class Rivals {
 public:
  std::optional<Obstacle> Find(Link& source, const Control& control);

 private:
  std::set<std::string> cleared_;
};

// Of the target's `blocks`: one that would outlast the finish, or that the finish would wrongly
// end.
std::optional<Obstacle> CheckTargetsBlocks(Link& target, const Control& control,
                                           const std::vector<WriteBlock>& blocks);

// Both of those, and the limits of a MongoDB source's block that have no consent.
std::vector<Obstacle> CheckWriters(Link& source, Link& target, const Control& control,
                                   Rivals& rivals);

}  // namespace underway::mirror
