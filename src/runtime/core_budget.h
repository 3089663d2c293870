// Divides processor time. Each rank gets what requests and the ones before it leave.
//
// Invariant: no rate falls below its floor, so all work ends. Requests can queue for reasons
// of their own, so that takes away only a part of what they leave. No clock; not thread-safe.
#pragma once

#include <array>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

// The order in which background work gets cores. Shares by backlog (backlog.h) starved builds at
// the peak: see journal/design/one-scheduler.md.
enum class Rank {
  kUrgentUpkeep,  // It has fallen behind, and writes will soon wait for it.
  kFlush,         // Jobs may wait for it.
  kJob,
  kUpkeep,  // And copies.
};

class CoreBudget {
 public:
  void SetCeiling(const Machine& machine);

  // Accounts for processor time that a thread has used. Returns when it may go on.
  Deadline Charge(Rank rank, Clock::time_point now, Seconds used);
  // The whole process has used this much since the last call.
  void ObserveUse(Seconds used, Seconds elapsed);
  // See QueueTime::pressure.
  void ObserveQueue(double pressure, Seconds elapsed);

  // Then others fill the cores, and it has left the idle class. Whatever it took past its arrears
  // would come from those others, which may be members too.
  void SetRepaying(Rank rank, bool repaying) { of(rank).repaying = repaying; }

  // It has fallen behind, so its floor is higher.
  void SetHurried(Rank rank, bool hurried) { of(rank).hurried = hurried; }
  // While a head start lasts, so does the job's sprint. See head_start.h.
  void SetHeadStart(bool lasts) { head_start_ = lasts; }
  // Background work is in the idle class, on cores that are all the member's. There the kernel
  // finds the gaps between requests better than any rate does.
  void SetIdling(bool idling) { idling_ = idling; }

  // In cores.
  double rate(Rank rank) const;
  // What it is sure to get, whatever else wants the cores.
  double floor(Rank rank) const;

 private:
  struct Account {
    TokenBucket bucket{std::chrono::milliseconds(1)};
    Seconds used{};  // Since ObserveUse.
    double use = 0;  // In cores, of late.
    bool repaying = false;
    bool hurried = false;
  };
  Account& of(Rank rank) { return accounts_[static_cast<size_t>(rank)]; }
  bool JobMaySprint() const;
  bool JobSprints() const;
  double use(Rank rank) const { return accounts_[static_cast<size_t>(rank)].use; }

  double cores_ = 1;
  std::array<Account, 4> accounts_;
  double requests_use_ = 0;
  bool head_start_ = false;
  bool idling_ = false;
  Seconds job_time_{};  // For which jobs have lately run.
  double share_ = 1;    // Of what requests leave.
};

}  // namespace underway::runtime
