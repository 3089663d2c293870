// Keeps a busy member's requests from waiting for a core. Each network thread gets a core to
// itself, consensus, the log and apply share the rest, and upkeep runs in the idle class.
//
// It does that only while the member keeps its cores busy and nothing else does. So it needs no
// setting, and members that share cores are left to the kernel.
#pragma once

#include <sched.h>

#include <map>

#include "runtime/scheduler.h"
#include "runtime/timer.h"

namespace underway::runtime {

class Placement {
 public:
  Placement(Scheduler& scheduler, int network_threads);

 private:
  struct Upkeep {
    Seconds ran{};
    Deadline usual_until;  // It was starved, and stays out of the idle class until then.
  };

  void Look();
  bool OwnsBusyCores(const cpu_set_t& allowed);
  void Place(const cpu_set_t& allowed);
  void ChooseClass(pid_t thread);

  Scheduler& scheduler_;
  const int network_threads_;
  const bool may_idle_;
  bool pinned_ = false;
  Clock::time_point judged_at_ = Clock::now();
  Seconds own_{};
  Seconds everyones_{};
  std::map<pid_t, Upkeep> upkeep_;
  Periodic looking_;
};

}  // namespace underway::runtime
