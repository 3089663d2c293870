// Says how far a member is with catching up, and how long the rest will take at the recent pace.
#pragma once

#include <deque>

#include "replica/status.h"

namespace underway::replica {

class Countdown {
 public:
  // `left` of `total` units remain. A total of 0 stands for the most that were left in this phase.
  CatchUpProgress Update(CatchUpProgress::Phase phase, uint64_t left, uint64_t total,
                         Clock::time_point now);
  void Reset() { samples_.clear(); }

 private:
  struct Sample {
    Clock::time_point at;
    uint64_t left;
  };

  CatchUpProgress::Phase phase_ = CatchUpProgress::Phase::kCopying;
  uint64_t most_left_ = 0;
  std::deque<Sample> samples_;
};

}  // namespace underway::replica
