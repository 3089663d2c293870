// Divides processor time. Each priority gets what requests and the ones before it leave.
//
// Invariant: no rate falls below its floor, so all work ends. Requests can queue for reasons
// of their own, so that takes away only a part of what they leave. No clock; not thread-safe.
#pragma once

#include <array>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

// Of background work. Requests, with the log and apply, come before all of it.
enum class Priority {
  kUrgentUpkeep,  // It has fallen behind, and writes will soon wait for it.
  kFlush,         // Jobs may wait for it.
  kJob,
  kUpkeep,
};

// Of all cores.
inline constexpr double kJobFloor = 1.0 / 16;

class CoreBudget {
 public:
  void SetCeiling(const Machine& machine);

  // Accounts for processor time that a thread has used. Returns when it may go on.
  Deadline Charge(Priority priority, Clock::time_point now, Seconds used);
  // The whole process has used this much since the last call.
  void ObserveUse(Seconds used, Seconds elapsed);
  // See QueueTime::pressure.
  void ObserveQueue(double pressure, Seconds elapsed);

  // Then others fill the cores, and jobs have left the idle class. Whatever more than their floor
  // they took would come from those others, which may be members too.
  void SetJobsStarved(bool starved) { jobs_starved_ = starved; }

  // In cores.
  double rate(Priority priority) const;

 private:
  struct Account {
    TokenBucket bucket{std::chrono::milliseconds(1)};
    Seconds used{};  // Since ObserveUse.
    double use = 0;  // In cores, of late.
  };
  double use(Priority priority) const { return accounts_[static_cast<size_t>(priority)].use; }

  double cores_ = 1;
  std::array<Account, 4> accounts_;
  double requests_use_ = 0;
  bool jobs_starved_ = false;
  double share_ = 1;  // Of what requests leave.
};

}  // namespace underway::runtime
