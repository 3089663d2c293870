// Hands out entries to apply.
//
// Invariant: each is handed out once, in order, and only when it is committed. Little of what is
// handed out is not yet durable here, so a slow sync delays no read and a hung one ends applying.
#pragma once

#include <vector>

#include "raft/node_state.h"
#include "raft/window.h"

namespace underway::raft {

class ApplyFeed {
 public:
  explicit ApplyFeed(NodeState& state) : node_(state), handed_(state.applied) {}

  bool has_more() const { return handed_ < node_.commit; }

  void Flush();
  // False if the load was not this feed's.
  bool OnLoaded(uint64_t load_id, std::vector<Entry>& entries);
  void OnApplied(Position position);
  // The store has been replaced by one at `applied`.
  void Restart(Position applied);

 private:
  void Hand(size_t bytes);

  NodeState& node_;
  Position handed_;
  Window window_;
  Window unsynced_;
  uint64_t load_ = 0;  // In flight, if nonzero.
};

}  // namespace underway::raft
