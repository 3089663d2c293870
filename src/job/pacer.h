// Decides what share of the time jobs may work, from how the member's foreground is faring.
//
// Invariant: the share never falls below a floor, so every job ends. No I/O and no clock.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>

#include "base/metrics.h"

namespace underway::job {

// Readings of the process's metrics.
struct Foreground {
  static Foreground Now();

  std::array<metrics::Distribution, 3> latencies;  // Reads, writes and log syncs, since the start.
  int64_t apply_lag_micros = 0;
};

class Pacer {
 public:
  static constexpr double kFloor = 0.1;

  // One thread calls these: the first every few seconds while no job works, to learn what is
  // normal, and the second about ten times a second otherwise.
  void ObserveIdle(const Foreground& now);
  void ObserveBusy(const Foreground& now);

  // Any thread.
  double duty() const { return duty_.load(std::memory_order_relaxed); }

 private:
  std::deque<Foreground> calm_;  // Oldest first.
  Foreground last_;
  std::array<int64_t, 3> normal_micros_{};  // p99, or 0 if unknown.
  std::atomic<double> duty_ = 1;
};

}  // namespace underway::job
