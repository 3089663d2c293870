// The member that is asked for a force may be asked before the others run. A force needs every
// survivor's vote, so each applies the rules of lossy_force.h too. For the consensus thread.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "raft/log_index.h"
#include "raft/message.h"
#include "replica/status_tracker.h"

namespace underway::replica {

class ForceVeto {
 public:
  explicit ForceVeto(const StatusTracker& tracker) : tracker_(tracker) {}

  // False for a message that must be dropped. `ticks` have passed since the start.
  bool Admits(const MemberId& from, const raft::Message& message, uint64_t ticks);
  // Likewise, for a candidate with this log: it takes the vote of a survivor without one only if it
  // knows what that store holds, and has no other entry in its place.
  bool Counts(const MemberId& from, const raft::Message& message, const raft::LogIndex& log);

 private:
  void Log(const MemberId& about, const std::string& refusal);

  const StatusTracker& tracker_;
  std::optional<uint64_t> waits_until_;     // For gossip. A tick.
  std::map<MemberId, std::string> logged_;  // The last refusal about each survivor.
};

}  // namespace underway::replica
