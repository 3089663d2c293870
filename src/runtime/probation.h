// How far a limit that was only inferred is trusted.
//
// A noisy host looks like a full disk for a while. So no such limit stands for good. It has a
// lease, at whose end it is tested by lifting it. If that brings the harm back, the next lease is
// longer. If not, the limit is forgotten, and the next one needs more evidence. Mistakes then take
// ever less of the time on a noisy host, and tests take ever less of it under a real cap.
//
// No clock; not thread-safe.
#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/resources.h"

namespace underway::runtime {

class Probation {
 public:
  void Confirm() {
    doubt_ = std::max(1.0, kDoubtKept * doubt_);
    if (doubt_ == 1) lease_ = std::min(kLeaseGrowth * lease_, kLongestLease);
  }
  // For a limit that has ended or changed, whether or not it was right.
  void Restart() { lease_ = kFirstLease; }
  void Refute() {
    Restart();
    doubt_ = std::min(2 * doubt_, kMostDoubt);
  }
  void Age(Seconds elapsed) { doubt_ = std::max(1.0, doubt_ * std::exp2(-elapsed / kHalfLife)); }

  Seconds lease() const { return lease_; }
  bool confirmed() const { return lease_ > kFirstLease; }
  // Times the least evidence.
  double doubt() const { return doubt_; }

 private:
  static constexpr Seconds kFirstLease{1};
  static constexpr Seconds kLongestLease{64};
  static constexpr double kLeaseGrowth = 8;
  static constexpr double kMostDoubt = 64;
  static constexpr double kDoubtKept = 0.7;  // At a confirmation, which can be chance too.
  static constexpr Seconds kHalfLife{30};    // Of doubt.

  Seconds lease_ = kFirstLease;
  double doubt_ = 1;
};

}  // namespace underway::runtime
