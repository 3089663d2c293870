// Limits what jobs write, by how long the log's syncs take.
//
// A disk with a write cache takes a job's bytes at once, and makes the next sync wait for them. The
// job then meets no stall (cap_finder.h), and only the log shows that the disk is full. See
// journal/design/sync-feedback.md.
//
// Syncs can be slow for other reasons, so the limit is on probation (probation.h). It stands only
// while syncs are quick under it, and slow again without it. No clock; not thread-safe.
#pragma once

#include "base/metrics.h"
#include "runtime/probation.h"

namespace underway::runtime {

class SyncBudget {
 public:
  void OnJobWrite(double bytes) { written_ += bytes; }
  // Takes the running total of syncs, `elapsed` after the last. Call it about ten times a second
  // while a job writes.
  void Observe(const metrics::Distribution& syncs, Seconds elapsed);
  // In bytes a second, or kUnlimited. A test lifts the limit for a moment, but not the rate, by
  // which jobs plan.
  double rate() const { return rate_; }
  double limit() const { return testing_ ? kUnlimited : rate_; }

 private:
  void Judge(Seconds median, double written, Seconds elapsed);
  void Hold(double slowdown, Seconds elapsed);
  void Enter(bool testing);
  void Forget(bool refuted);

  metrics::Distribution judged_;  // The total at the last Judge. The next two count from then.
  Seconds elapsed_{};
  double written_ = 0;
  double throughput_ = 0;  // The highest of late.
  double lately_written_ = 0;
  Seconds last_median_{};
  Seconds normal_{};    // The median time of a sync.
  Seconds slow_for_{};  // Without a break.

  double rate_ = kUnlimited;
  bool testing_ = false;
  Seconds phase_{};  // Since the lease or the test began.
  Probation probation_;
};

}  // namespace underway::runtime
