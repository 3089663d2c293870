// What one priority is owed of its floor, and so whether it must leave the idle class for a while.
// No clock; not thread-safe.
#pragma once

#include <algorithm>

#include "runtime/token_bucket.h"

namespace underway::runtime {

class Arrears {
 public:
  // While it is due, work goes at this many times its floor.
  static constexpr double kRepayingPace = 1.5;

  // For `elapsed`, it wanted a core and got this `share` of its floor.
  void Observe(Seconds elapsed, double share) {
    owed_ = std::clamp(owed_ + (1 - share) * elapsed, -kMostCredit, kMostOwed);
    due_ = owed_ > (due_ ? Seconds::zero() : kDueAt);
  }
  bool due() const { return due_; }

 private:
  // Most shortages are brief, and pass before the credit is used up.
  static constexpr Seconds kMostCredit{0.25};
  static constexpr Seconds kDueAt{0.05};
  static constexpr Seconds kMostOwed{0.25};

  Seconds owed_ = -kMostCredit;  // In time at the floor's rate.
  bool due_ = false;
};

}  // namespace underway::runtime
