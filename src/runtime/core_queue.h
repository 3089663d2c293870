// The queue for the cores. Background work gets what requests leave, in the order of its weights,
// and never less than its floor (backlog.h).
//
// Most of it runs in the kernel's idle class, which finds the gaps between requests better than any
// rate could. So a rate holds a priority back only for the threads that stand before it, for a
// quota, or where its threads are in the usual class and must leave requests room.
//
// The kernel promises the idle class nothing. A priority that stays below its floor is *overdue*:
// it then works in the usual class, a little above its floor, until it has caught up. Upkeep
// that outweighs jobs works there too. It is often one thread, which could have only one core's
// gaps.
//
// Invariant: no rate is below its floor, so all work ends. No clock; not thread-safe.
#pragma once

#include "runtime/backlog.h"
#include "runtime/machine.h"

namespace underway::runtime {

// In cores.
struct CoreDemand {
  double used = 0;
  double wanted = 0;  // The threads that ran, or waited for a core or for their rate.
};

struct CoreGrant {
  double rate = 0;       // In cores, for threads in the usual class.
  double idle_rate = 0;  // And for those in the idle class.
  bool may_idle = true;
  bool overdue = false;
};

class CoreQueue {
 public:
  explicit CoreQueue(const Machine& machine) { SetCeiling(machine); }
  void SetCeiling(const Machine& machine);
  void SetBacklogs(Backlogs backlogs);

  // In the last `elapsed`, the whole process has used `all` cores, and background work this.
  void Observe(Seconds elapsed, double all, const ByPriority<CoreDemand>& demands);

  CoreGrant GrantOf(Priority priority) const;
  // In cores.
  double floor(Priority priority) const { return shares_[priority].floor * cores_; }

 private:
  // Most shortages are briefer than this, and cost less than leaving the idle class would.
  static constexpr Seconds kGrace{0.25};

  struct Account {
    double wanted = 0;       // Of late.
    Seconds owed = -kGrace;  // In time at the floor's rate.
  };

  double cores_ = 1;
  bool has_quota_ = false;
  ByPriority<Share> shares_ = SharesFor({});
  double requests_ = 0;  // Of late, with all else that is not background work.
  ByPriority<Account> accounts_;
};

}  // namespace underway::runtime
