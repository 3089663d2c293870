// Spaces work at a rate. Work is paid for after it is done, so its size need not be known before.
// No clock; not thread-safe.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"
#include "runtime/resources.h"

namespace underway::runtime {

class TokenBucket {
 public:
  // Up to `burst` of unused time can be made up later.
  explicit TokenBucket(Clock::duration burst = {}) : burst_(burst) {}

  // Charges `amount`, of which `rate` are allowed in a second. Returns when the debt is paid.
  Deadline Take(Clock::time_point now, double amount, double rate) {
    paid_until_ = std::max(paid_until_, now - burst_) +
                  std::chrono::duration_cast<Clock::duration>(Seconds(amount / rate));
    return paid_until_;
  }
  Deadline paid_until() const { return paid_until_; }
  // Forgets both debt and unused time.
  void Reset(Clock::time_point now) { paid_until_ = now; }

 private:
  Clock::duration burst_;
  Deadline paid_until_;
};

}  // namespace underway::runtime
