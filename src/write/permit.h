// One holder's claim on something that only one may have at a time.
#pragma once

#include <chrono>
#include <semaphore>
#include <utility>

#include "base/operation.h"

namespace underway::write {

class Permit {
 public:
  explicit Permit(std::binary_semaphore& source) : source_(source) {}
  ~Permit() { Release(); }
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;

  // Returns whether it is now held.
  bool TryTake() { return held_ = held_ || source_.try_acquire(); }
  // Throws if the operation ends first.
  void Take(const Operation& operation) {
    for (; !held_; operation.Check())
      held_ = source_.try_acquire_for(std::chrono::milliseconds(10));
  }
  void Release() {
    if (std::exchange(held_, false)) source_.release();
  }

 private:
  std::binary_semaphore& source_;
  bool held_ = false;
};

}  // namespace underway::write
