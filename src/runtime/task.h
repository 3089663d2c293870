// Makes the calling thread's work background work, for as long as the Task exists.
//
// The work calls Yield, and moves file data through Transfer, which the store's files do for it.
// Both may sleep, so it must hold nothing there that a request needs.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/account.h"
#include "runtime/scheduler.h"

namespace underway::runtime {

class BackgroundThread;

class Task {
 public:
  struct Options {
    // It writes as much as it reads, as a migration does, and so could empty the kernel's cache.
    bool copies_data = false;
    // Once this is true it no longer sleeps, so that it ends soon.
    std::function<bool()> cancelled;
    // From then on it no longer waits for room on the disk. Later work pays for what it moves.
    Deadline overdue = Deadline::max();
    // It may lose its core for long at any moment, not only where it yields. See idle_class.h.
    bool idles = false;
    // It adds its time and bytes there, about ten times a second and when it ends.
    Account* account = nullptr;
  };

  // Inside another Task it does nothing.
  Task(Scheduler& scheduler, Priority priority, Options options);
  Task(Scheduler& scheduler, Priority priority) : Task(scheduler, priority, {}) {}
  ~Task();
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;

  // The calling thread's, or null.
  static Task* Current();

  // While one exists the thread has no Task, so it may hold what requests need.
  class Suspension {
   public:
    Suspension();
    ~Suspension();
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;

   private:
    Task* const task_;
  };

  Scheduler& scheduler() const { return scheduler_; }
  Priority priority() const { return priority_; }
  bool cancelled() const { return options_.cancelled && options_.cancelled(); }
  bool copies_data() const { return options_.copies_data; }
  bool DiskIsLimited(Direction direction) const {
    return scheduler_.disk_rate(direction) != kUnlimited;
  }

  // Runs one read or write, and then waits until the disk has room for another. Returns the bytes
  // charged. The kernel says how many were read, since those in its cache are free.
  uint64_t Transfer(Direction direction, DiskUse written, const std::function<void()>& io);

 private:
  friend void Yield();

  void EndSlice(Clock::time_point now);
  void AwaitTurn(Direction direction, Scheduler::Turn turn);
  void SleepUntil(Deadline until, Activity reason);
  void Settle(Clock::time_point now);

  Scheduler& scheduler_;
  const Priority priority_;
  const Options options_;
  std::unique_ptr<BackgroundThread> thread_;  // Null inside another Task.
  Deadline slice_ends_;
  int64_t blocks_read_ = 0;
  int64_t sleeps_ = 0;
  Clock::duration core_wait_{};  // The thread's, at the last transfer that slept.

  // The thread's totals when it last added to the accounts, and what it has measured since.
  struct Settled {
    Clock::time_point at;
    Seconds used{};
    Clock::duration core_wait{};
  };
  Settled settled_;
  Usage unsettled_;
};

// Ends the calling thread's slice if it is due. Call it about every 30 microseconds of work, with
// no lock held. Cheap, and does nothing outside a Task.
void Yield();

}  // namespace underway::runtime
