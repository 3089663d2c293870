// Whom a leader should hand over to, when it is cut off from some voters and its majority then
// needs one that lags, catches up or has a slow disk. A set that is slow everywhere has nobody
// better.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "replica/status.h"

namespace underway::replica {

using MemberTest = std::function<bool(const MemberStatus&)>;

// How a member stands against this one's log.
struct Arrears {
  MemberTest far_behind;  // It needs a copy, or much of the log, before it can help to commit.
  MemberTest lags;        // It has so much to apply that a majority which needs it takes no writes.
  MemberTest needs_copy;  // The log no longer reaches back to it.
};

// Finds a successor for a leader that refuses writes because its majority lags: a follower that is
// in touch with voters that the leader is not, and with them needs none of those that lag.
class LaggingMajorityWatch {
 public:
  // Call a few times a second, in any role, with the time in ticks. Returns whom to hand over to.
  std::optional<MemberId> Look(const Status& status, uint64_t now, bool refuses_writes,
                               const Arrears& arrears);

 private:
  uint64_t best_at_ = 0;        // When nobody last seemed better at once.
  uint64_t unrivalled_at_ = 0;  // Or once the voters that it gains had their copies.
};

// Finds a successor for a leader whose every commit waits for a slow disk, or for a member to catch
// up.
class SlowMajorityWatch {
 public:
  // Call a few times a second, in any role, with the time in ticks. Returns whom to hand over to.
  // That is none of the `late`, who would give the lead back.
  std::optional<MemberId> Look(const Status& status, uint64_t now, const Arrears& arrears,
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
  Position committed_ = 0;
  uint64_t committed_at_ = 0;
};

}  // namespace underway::replica
