// Keeps background threads in Linux's idle class. The kernel counts their cores as free when it
// places a request's thread, and gives it one at once.
//
// Invariant: on full cores each priority still gets its floor, since its threads use the usual
// class until they have made up what they are owed. Only a privileged process may leave the idle
// class, so in any other no thread enters it. Thread-safe.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "runtime/arrears.h"
#include "runtime/priority.h"
#include "runtime/timer.h"

namespace underway::runtime {

class IdleClass {
 public:
  explicit IdleClass(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Both are for the calling thread, which must leave before it ends. False if it may not enter.
  bool Enter(Priority priority);
  void Leave(Priority priority);
  // A thread goes back by itself, where it holds no lock, after `lifts` has changed.
  void Return(Priority priority);
  uint64_t lifts(Priority priority) { return of(priority).lifts; }

  bool entered() const { return entered_; }  // Ever.
  void SetFloor(Priority priority, double cores) { of(priority).floor = cores; }
  // Whether its threads are in the usual class, to make up their floor.
  bool repaying(Priority priority) { return of(priority).repaying; }

 private:
  struct Thread {
    clockid_t clock{};
    Seconds used{};
  };
  struct Group {
    std::atomic<double> floor = 0;
    std::atomic<bool> repaying = false;
    std::atomic<uint64_t> lifts = 0;
    std::map<pid_t, Thread> threads;
    Clock::time_point emptied_at;
    Arrears arrears;
  };

  Group& of(Priority priority) { return groups_[static_cast<size_t>(priority)]; }
  void Look();
  static void Look(Group& group, Seconds elapsed);

  Scheduler& scheduler_;
  std::atomic<bool> entered_ = false;
  std::mutex mutex_;  // No thread holds it in the idle class, where it may lose its core for long.
  std::optional<bool> may_leave_;
  std::array<Group, kPriorities.size()> groups_;
  std::optional<Clock::time_point> looked_at_;  // None while no look is due.
  std::optional<Timer> timer_;
};

}  // namespace underway::runtime
