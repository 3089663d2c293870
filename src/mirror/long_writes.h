// Finds the builds and statements that a MongoDB source's write block would cut short. That block
// stops every database, so no scope applies.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "mirror/members.h"

namespace underway::mirror {

class LongWrites {
 public:
  // Whether any may be running. Ask only before the block, since later every write waits for it.
  // With Underway there are none: see HasJobs.
  bool AreRunning(Link& source, Members& members);
  // Whether the last look that found none is too old to begin a block on.
  bool IsOutdated(const Link& source) const;

 private:
  using Operations = std::set<std::pair<std::string, int64_t>>;  // Members, and their ids.

  Operations seen_;  // At the last look.
  Deadline look_at_;
  Deadline clear_until_;
};

}  // namespace underway::mirror
