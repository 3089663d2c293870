// The queue for the cores. Background work takes what requests, the log and apply leave, and
// divides it by its shares (backlog.h).
//
// The kernel runs the threads, and may give one less than it is allowed. So each priority has a
// rate: what it would get of the spare cores by weighted max-min fairness, if the others wanted
// what they use. Work with a greater weight is taken to want twice that, so that it has room to
// grow.
//
// Invariant: no rate falls below its floor, so all work ends. Requests can queue for reasons of
// their own, so that takes away only a part of what they leave. No clock; not thread-safe.
#pragma once

#include "runtime/backlog.h"
#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

class CoreQueue {
 public:
  void SetCeiling(const Machine& machine);
  void SetShares(const ByPriority<Share>& shares) { shares_ = shares; }

  // Accounts for processor time that a thread has used. Returns when it may go on.
  Deadline Charge(Priority priority, Clock::time_point now, Seconds used);
  // The whole process has used this much since the last call.
  void ObserveUse(Seconds used, Seconds elapsed);
  // See QueueTime::pressure.
  void ObserveQueue(double pressure, Seconds elapsed);

  // Then others fill the cores, and it has left the idle class. Whatever it took past its arrears
  // would come from those others, which may be members too.
  void SetRepaying(Priority priority, bool repaying) { accounts_[priority].repaying = repaying; }
  // Background work is in the idle class, on cores that are all the member's. There the kernel
  // finds the gaps between requests better than any rate does.
  void SetIdling(bool idling) { idling_ = idling; }

  // In cores.
  double rate(Priority priority) const;
  // What it is sure to get, whatever else wants the cores.
  double floor(Priority priority) const { return shares_[priority].floor * cores_; }
  bool is_pressing(Priority priority) const { return IsPressing(shares_, priority); }

 private:
  struct Account {
    TokenBucket bucket{std::chrono::milliseconds(1)};
    Seconds used{};  // Since ObserveUse.
    double use = 0;  // In cores, of late.
    bool repaying = false;
  };

  double FairPart(Priority priority, double spare) const;

  double cores_ = 1;
  ByPriority<Share> shares_ = SharesFor({});
  ByPriority<Account> accounts_;
  double requests_use_ = 0;
  bool idling_ = false;
  double tolerated_ = 1;  // The part of what requests leave that does not make them queue.
};

}  // namespace underway::runtime
