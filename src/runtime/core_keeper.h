// Carries out the cores' queue (core_queue.h). While there are background threads, it looks at them
// 50 times a second, and sets their rates, their class and their cores.
//
// Requests leave each core gaps of some 100 microseconds, and the kernel moves no thread into so
// short a gap. Left alone, threads of the idle class gather on a few cores and wait there, while
// the gaps of the others are lost. So they get disjoint sets of cores, which together are all.
//
// Invariant: a thread in the idle class takes no lock here, since it may lose its core for long.
// Thread-safe.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/core_queue.h"
#include "runtime/timer.h"

namespace underway::runtime {

// The part of `all` that falls to one of `threads`, by its `number`, which wraps around. Parts
// overlap only if there are more threads than cores, and then not those of neighbours.
cpu_set_t PartOfCores(const cpu_set_t& all, size_t number, size_t threads);

class BackgroundThread;

class CoreKeeper {
 public:
  explicit CoreKeeper(Scheduler& scheduler);
  ~CoreKeeper();

  // It takes no lock.
  void SetCeiling(const Machine& machine);

 private:
  friend class BackgroundThread;

  // What the threads of one priority read and share, with no lock.
  struct Group {
    std::atomic<double> rate = 0;
    std::atomic<double> idle_rate = 0;
    std::atomic<bool> may_idle = true;
    std::atomic<bool> overdue = false;
    std::atomic<uint64_t> lifts = 0;  // How often its threads were taken out of the idle class.
    std::atomic<Deadline> paid_until;
  };

  void Add(BackgroundThread& thread);
  void Remove(BackgroundThread& thread);
  void LookLater();
  void Look();
  void Spread();

  Scheduler& scheduler_;
  std::atomic<int> cores_;
  std::atomic<double> quota_;
  ByPriority<Group> groups_;

  std::mutex mutex_;  // Guards the rest, and what BackgroundThread says that it does.
  CoreQueue queue_;
  std::vector<BackgroundThread*> threads_;  // In order of priority.
  ByPriority<Seconds> left_behind_;         // Used since the last look by threads that have gone.
  Seconds used_;                            // By the process, until the last look.
  Clock::time_point looked_at_ = Clock::now();
  bool look_is_due_ = false;
  std::optional<bool> may_idle_;
  size_t rotation_ = 0;
  std::optional<Timer> timer_;
};

// The calling thread, for as long as it does background work.
class BackgroundThread {
 public:
  BackgroundThread(CoreKeeper& keeper, Priority priority);
  ~BackgroundThread();
  BackgroundThread(const BackgroundThread&) = delete;
  BackgroundThread& operator=(const BackgroundThread&) = delete;

  // From now on it is in the idle class whenever the queue and the kernel allow that.
  void BeginIdling();
  // It has the usual class and all cores again.
  void EndIdling();
  bool in_idle_class() const { return lifts_ && group_.may_idle; }
  bool overdue() const { return group_.overdue; }

  // Accounts for the processor time since the last call, and returns when the thread may go on.
  Deadline EndSlice(Clock::time_point now);

 private:
  friend class CoreKeeper;

  CoreKeeper& keeper_;
  const Priority priority_;
  CoreKeeper::Group& group_;
  const pid_t id_;
  clockid_t clock_{};
  Seconds charged_;
  std::optional<uint64_t> lifts_;  // Those of its group that it has seen. None unless it idles.
  std::atomic<Deadline> held_until_;

  // Guarded by the keeper's lock.
  bool idles_ = false;
  Seconds seen_;  // Its processor time at the last look.
};

}  // namespace underway::runtime
