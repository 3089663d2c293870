// Whom a leader should hand over to, when it is cut off from some voters and its majority then
// needs one that lags, copies a store or has a slow disk. A set that is slow everywhere has nobody
// better.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "replica/status.h"

namespace underway::replica {

using MemberTest = std::function<bool(const MemberStatus&)>;

// A follower that is in touch with voters that this leader is not, and with them has a majority
// that needs no member that `lags`.
std::optional<MemberId> BetterLeader(const Status& status, const MemberTest& lags);

// Finds a successor for a leader whose every commit waits for a slow disk, or for a copy.
class SlowMajorityWatch {
 public:
  // Call a few times a second, in any role, with the time in ticks. Returns whom to hand over to.
  // That is none of the `late`, who would give the lead back. A member that is `far_behind` needs a
  // copy, or much of the log, before it can help to commit.
  std::optional<MemberId> Look(const Status& status, uint64_t now, const MemberTest& far_behind,
                               const std::set<MemberId>& late = {});

 private:
  uint64_t best_at_ = 0;  // When nobody last seemed better.
  uint64_t unrivalled_at_ =
      0;  // When nobody last would have, had the disks out of touch recovered.
  // A voter that is out of touch syncs nothing, so only a handover can tell how its disk is now. So
  // tries grow rarer, until this member gains or loses touch with a voter.
  std::vector<MemberId> out_of_touch_;
  uint32_t tries_ = 0;
  uint64_t next_try_at_ = 0;
};

}  // namespace underway::replica
