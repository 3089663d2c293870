// Log positions, each remembered for a while. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "base/types.h"

namespace underway::apply {

class RecentPositions {
 public:
  explicit RecentPositions(Clock::duration lifetime) : lifetime_(lifetime) {}

  void Add(Position position) {
    const std::lock_guard lock(mutex_);
    Expire();
    positions_.emplace_back(position, Clock::now() + lifetime_);
  }

  // The one that was added first, or kMaxPosition.
  Position First() {
    const std::lock_guard lock(mutex_);
    Expire();
    return positions_.empty() ? kMaxPosition : positions_.front().first;
  }

 private:
  void Expire() {
    while (!positions_.empty() && positions_.front().second < Clock::now()) positions_.pop_front();
  }

  const Clock::duration lifetime_;
  std::mutex mutex_;
  std::deque<std::pair<Position, Deadline>> positions_;
};

}  // namespace underway::apply
