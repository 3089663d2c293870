// The one rule that ranks background work, on the cores and on the disk.
//
// Somebody waits for a job or a copy, and nobody for a flush or a compaction, until those fall so
// far behind that writes must be slowed. So their shares start far below a job's, and grow with
// their backlog until they are far above it. The backlog then settles where upkeep keeps pace, a
// short job runs almost alone, and a long one leaves upkeep just what it needs.
//
// Invariants: no floor is zero, so all work ends. A larger backlog never gives a smaller share.
#pragma once

#include "runtime/priority.h"

namespace underway::runtime {

// 0 if nothing is late, and 1 when writes are about to be slowed.
struct Backlogs {
  // Then no compaction should be put off.
  bool CompactionsAreBehind() const { return compactions >= 0.5; }

  double flushes = 0;
  double compactions = 0;
  bool flush_is_awaited = false;  // As by a job, which lends it its share.
};

struct Share {
  // Requests, the log and apply never wait. What they leave of the disk is divided in proportion
  // to this. On the cores, the heavier work comes first.
  double weight = 1;
  // The part of the whole resource that it gets however little they leave.
  double floor = 0;
};

ByPriority<Share> SharesFor(const Backlogs& backlogs);

}  // namespace underway::runtime
