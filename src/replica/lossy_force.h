// Stops a force that could drop writes which a named survivor holds in a store without a log.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "raft/message.h"
#include "replica/status_tracker.h"

namespace underway::replica {

// Why `named` must not be forced, going by those of them that this member hears.
std::optional<Error> RefuseLossyForce(const Status& status, const std::vector<MemberId>& named);

// The member that was asked may run an earlier release, or have been asked before the others ran.
// A force needs every survivor's vote, so each judges it too. For the consensus thread.
class ForceVeto {
 public:
  explicit ForceVeto(const StatusTracker& tracker) : tracker_(tracker) {}

  // False for a message that must be dropped. `ticks` have passed since the start.
  bool Admits(const MemberId& from, const raft::Message& message, uint64_t ticks);

 private:
  const StatusTracker& tracker_;
  std::optional<uint64_t> waits_until_;     // For gossip. A tick.
  std::map<MemberId, std::string> logged_;  // The last refusal of each candidate.
};

}  // namespace underway::replica
