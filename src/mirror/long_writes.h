// Finds the builds and statements that a MongoDB source's write block would cut short. That block
// stops every database, so no scope applies.
#pragma once

#include <set>

#include "mirror/link.h"

namespace underway::mirror {

class LongWrites {
 public:
  // Whether any may be running. Ask only before the block, since later every write waits for it.
  // With Underway there are none: see HasJobs.
  bool AreRunning(Link& source);

 private:
  std::set<int64_t> seen_;  // The writes' operation ids, at the last look.
  Deadline look_at_;
};

}  // namespace underway::mirror
