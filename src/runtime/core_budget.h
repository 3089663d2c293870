// Divides processor time: upkeep gets what requests leave, and jobs get what upkeep leaves.
//
// Invariant: neither rate falls below its floor, so all work ends. Requests can queue for reasons
// of their own, so that takes away only a part of what they leave. No clock; not thread-safe.
#pragma once

#include <array>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

// Of background work. Requests, with the log and apply, come before both.
enum class Priority { kUpkeep, kJob };

// Of all cores.
inline constexpr double kUpkeepFloor = 1.0 / 8;
inline constexpr double kJobFloor = 1.0 / 16;

class CoreBudget {
 public:
  explicit CoreBudget(const Machine& machine);

  // Accounts for processor time that a thread has used. Returns when it may go on.
  Deadline Charge(Priority priority, Clock::time_point now, Seconds used, bool exempt = false);
  // The whole process has used this much since the last call.
  void ObserveUse(Seconds used, Seconds elapsed);
  // See QueueTime::pressure.
  void ObserveQueue(double pressure, Seconds elapsed);

  // In cores.
  double rate(Priority priority) const;

 private:
  struct Account {
    TokenBucket bucket{std::chrono::milliseconds(1)};
    Seconds used{};  // Since ObserveUse.
  };
  Account& account(Priority priority) { return accounts_[static_cast<size_t>(priority)]; }

  double cores_;
  std::array<Account, 2> accounts_;
  // In cores, of late.
  double requests_use_ = 0;
  double upkeep_use_ = 0;
  double share_ = 1;  // Of what requests leave.
};

}  // namespace underway::runtime
