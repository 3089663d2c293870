// Holds all workers together to a number of documents a second. Thread-safe.
#pragma once

#include <algorithm>
#include <mutex>
#include <thread>

#include "runtime/token_bucket.h"

namespace underway::mirror {

class Throttle {
 public:
  // 0 is unlimited.
  explicit Throttle(int64_t rate) : rate_(rate) {}

  int64_t rate() const { return rate_; }
  // How many to read at once, of the `wanted`.
  size_t Portion(size_t wanted) const {
    constexpr int64_t kPortionsPerSecond = 50;
    return rate_ == 0 ? wanted : std::clamp<size_t>(rate_ / kPortionsPerSecond, 1, wanted);
  }
  // Waits until more may be read. False if the deadline comes first.
  bool Await(Deadline deadline) {
    std::this_thread::sleep_until(std::min(deadline, Charge(0)));
    return Clock::now() < deadline;
  }
  Deadline Charge(size_t documents) {
    if (rate_ == 0) return {};
    const std::lock_guard lock(mutex_);
    return bucket_.Take(Clock::now(), static_cast<double>(documents), static_cast<double>(rate_));
  }

 private:
  const int64_t rate_;
  std::mutex mutex_;
  runtime::TokenBucket bucket_{std::chrono::milliseconds(100)};
};

}  // namespace underway::mirror
