// A queue in which background work pays for the time that it has taken of one resource.
//
// Work is paid for after it is done, so its size need not be known before. All priorities that owe
// anything pay at once, in proportion to their weights, and together a second in each second. This
// is generalized processor sharing, so a share does not depend on the number of threads.
//
// Invariant: while any thread waits, debts fall at the full rate. No clock; not thread-safe.
#pragma once

#include "base/types.h"
#include "runtime/backlog.h"
#include "runtime/resources.h"

namespace underway::runtime {

class WeightedQueue {
 public:
  // A thread's place.
  struct Ticket {
    Priority priority{};
    Seconds paid{};  // It may go on once its priority has paid this much in all.
  };

  void SetShares(Clock::time_point now, const ByPriority<Share>& shares);
  Ticket Charge(Clock::time_point now, Priority priority, Seconds cost);
  // When that is, unless others join or the shares change. So a thread asks again when it wakes.
  Deadline Due(Clock::time_point now, Ticket ticket);
  // For when the limit under which the debts were made is gone.
  void Forgive() { paid_ = charged_; }

 private:
  void Advance(Clock::time_point now);
  // Until the first debt is gone, or for `most`. Returns for how long.
  Seconds Pay(ByPriority<Seconds>& paid, const ByPriority<Seconds>& goals, Seconds most) const;

  ByPriority<Share> shares_ = SharesFor({});
  ByPriority<Seconds> charged_;  // Both are running totals.
  ByPriority<Seconds> paid_;
  Clock::time_point advanced_to_;
};

}  // namespace underway::runtime
