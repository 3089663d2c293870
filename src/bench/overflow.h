// Operations that are due, which a traffic thread that has fallen behind leaves to the others.
//
// A virtual machine's cores can differ in speed by half. Without this, the slowest thread's own
// queue sets the p99 that the generator reports. Latency still counts from the time due.
// Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace underway::bench {

class Overflow {
 public:
  // False if it is full, since the others are behind too.
  bool Offer(Deadline due) {
    if (size_ >= kMostOperations) return false;
    const std::lock_guard lock(mutex_);
    due_.push_back(due);
    size_ = due_.size();
    return true;
  }

  std::optional<Deadline> Take() {
    if (size_ == 0) return std::nullopt;
    const std::lock_guard lock(mutex_);
    if (due_.empty()) return std::nullopt;
    const Deadline due = due_.front();
    due_.pop_front();
    size_ = due_.size();
    return due;
  }

 private:
  static constexpr size_t kMostOperations = 128;

  std::mutex mutex_;
  std::deque<Deadline> due_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace underway::bench
