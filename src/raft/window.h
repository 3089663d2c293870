// Counts the bytes of entries that have been handed over and not yet acknowledged.
#pragma once

#include <deque>
#include <utility>

#include "base/types.h"

namespace underway::raft {

class Window {
 public:
  // A batch that ends at `last`, past every earlier one.
  void Add(Position last, size_t bytes) {
    batches_.emplace_back(last, bytes);
    bytes_ += bytes;
  }
  void Acknowledge(Position position) {
    for (; !batches_.empty() && batches_.front().first <= position; batches_.pop_front()) {
      bytes_ -= batches_.front().second;
    }
  }
  void Clear() {
    batches_.clear();
    bytes_ = 0;
  }
  size_t bytes() const { return bytes_; }

 private:
  std::deque<std::pair<Position, size_t>> batches_;
  size_t bytes_ = 0;
};

}  // namespace underway::raft
