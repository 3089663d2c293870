// An operator's requests, which take many steps of consensus each.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "replica/options.h"
#include "replica/shared_node.h"
#include "replica/status.h"

namespace underway::replica {

// Does what it can now, under the node's lock. Returns true once it is reached, and throws to fail.
using Goal = std::function<bool(raft::Node&)>;
// What the members last said of themselves. It is called under the node's lock.
using StatusSource = std::function<Status()>;

Goal StepDownGoal(MemberId target, StepDownMode mode);
// Ends once `members` have applied `position`, or fails at `deadline` or on losing the lead.
Goal AppliedGoal(size_t members, Position position, Deadline deadline);
// Fails once `patience` has passed with no survivor copying the new leader.
Goal ForceGoal(std::vector<MemberId> members, StatusSource gossip,
               Clock::duration patience = std::chrono::seconds(35));

// Thread-safe.
class Goals {
 public:
  void Add(Goal goal, Done done);
  void Pursue(SharedNode& node);
  bool has_new() const { return has_new_; }  // That Pursue has not seen.
  // Fails every goal, and every later one. No Pursue may be running.
  void Stop();

 private:
  struct Pending {
    Goal goal;
    Done done;
  };

  void Keep(Pending pending);

  std::atomic<bool> has_new_ = false;
  std::mutex mutex_;
  std::vector<Pending> pending_;
  bool stopped_ = false;
};

}  // namespace underway::replica
