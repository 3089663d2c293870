// Limits what jobs write, by how long the log's syncs take.
//
// A disk with a write cache takes a job's bytes at once, and makes the next sync wait for them. The
// job then meets no stall (disk_budget.h), and only the log shows that the disk is full. See
// journal/design/sync-feedback.md.
//
// Invariant: the limit has a floor, since syncs can be slow for other reasons. No clock; not
// thread-safe.
#pragma once

#include "base/metrics.h"
#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

class SyncBudget {
 public:
  // Accounts for a job's write. Returns when the thread may go on.
  Deadline Charge(Clock::time_point now, double bytes);
  // Takes the running total of syncs, `elapsed` after the last. Call it about ten times a second
  // while a job writes.
  void Observe(const metrics::Distribution& syncs, Seconds elapsed);
  // In bytes a second, or kUnlimited.
  double rate() const { return limit_; }

 private:
  void Judge(Seconds median, double written, Seconds elapsed);

  TokenBucket bucket_{std::chrono::milliseconds(10)};
  metrics::Distribution judged_;  // The total at the last Judge. The next two count from then.
  Seconds elapsed_{};
  double written_ = 0;
  double limit_ = kUnlimited;
  double throughput_ = 0;  // The highest of late.
  double lately_written_ = 0;
  Seconds last_median_{};
  Seconds normal_{};  // The median time of a sync.
};

}  // namespace underway::runtime
