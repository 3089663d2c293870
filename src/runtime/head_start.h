// The time for which short builds come before upkeep that can still wait.
//
// Invariant: however jobs overlap or follow one another, it lasts at most kLongest, and upkeep then
// has longer than that to catch up. No clock; only `Lasts` is thread-safe.
#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/token_bucket.h"

namespace underway::runtime {

class HeadStart {
 public:
  static constexpr std::chrono::seconds kLongest{8};

  void Begin(Clock::time_point now) {
    ++jobs_;
    const Deadline last = until_;
    if (now < last + (last - began_) * 3 / 2) return;
    began_ = now;
    until_ = now + kLongest;
  }
  void End(Clock::time_point now) {
    if (--jobs_ == 0) until_ = std::min(until_.load(), now);
  }
  bool Lasts(Clock::time_point now) const { return now < until_.load(); }

 private:
  int jobs_ = 0;
  Clock::time_point began_;
  std::atomic<Deadline> until_;
};

}  // namespace underway::runtime
