// The scheduler's feedback: whether requests wait longer in one queue than they do without
// background work. No clock; not thread-safe.
#pragma once

#include <array>

#include "base/metrics.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

class QueueTime {
 public:
  // Takes the queue's running total of waits, `elapsed` after the last. If nothing `disturbed`
  // them, the new waits also show what is normal.
  void Observe(const metrics::Distribution& total, Seconds elapsed, bool disturbed);

  // The share of new waits that passed the normal p99 by a margin, over 1%. Above 1, p99 has risen.
  double pressure() const { return pressure_; }

 private:
  double SlowMicros() const;

  metrics::Distribution total_;
  std::array<double, metrics::Distribution::kBuckets> normal_{};  // Older waits count for less.
  double pressure_ = 0;
};

}  // namespace underway::runtime
