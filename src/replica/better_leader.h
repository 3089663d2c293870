// Whom a leader should hand over to, when it is cut off from some voters and its majority then
// needs one that lags or has a slow disk. A set that is slow everywhere has nobody better.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "replica/status.h"

namespace underway::replica {

// A follower that is in touch with voters that this leader is not, and with them has a majority
// that needs no member that `lags`.
std::optional<MemberId> BetterLeader(const Status& status,
                                     const std::function<bool(const MemberStatus&)>& lags);

// Finds a successor for a leader whose every commit waits for a slow disk.
class SlowMajorityWatch {
 public:
  // Call a few times a second, in any role, with the time in ticks. Returns whom to hand over to.
  // That is none of the `late`, who would give the lead back.
  std::optional<MemberId> Look(const Status& status, uint64_t now,
                               const std::set<MemberId>& late = {});

 private:
  uint64_t best_at_ = 0;  // When nobody last seemed better.
  // The disk of a voter that is out of touch is taken to be fast, and only a handover can tell. So
  // tries grow rarer, until this member gains or loses touch with a voter.
  std::vector<MemberId> out_of_touch_;
  uint32_t tries_ = 0;
  uint64_t next_try_at_ = 0;
};

}  // namespace underway::replica
