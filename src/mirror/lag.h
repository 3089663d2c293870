// Measures how far a mirror is behind, by the steady clock alone. No I/O.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/types.h"

namespace underway::mirror {

class Lag {
 public:
  // The source was asked for its cluster time at `asked`.
  void Sample(Clock::time_point asked, uint64_t time) { samples_.emplace_back(asked, time); }

  // The target has every change up to this cluster time.
  void Pass(uint64_t time) {
    for (; !samples_.empty() && samples_.front().second <= time; samples_.pop_front()) {
      as_of_ = samples_.front().first;
    }
  }

  // An upper bound. Nothing until the mirror has passed its first sample.
  std::optional<int64_t> Millis(Clock::time_point now) const {
    if (!as_of_) return std::nullopt;
    return std::chrono::duration_cast<std::chrono::milliseconds>(now - *as_of_).count();
  }

 private:
  std::deque<std::pair<Clock::time_point, uint64_t>> samples_;
  std::optional<Clock::time_point> as_of_;
};

}  // namespace underway::mirror
