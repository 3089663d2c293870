// Work that is due at a time. One thread of the scheduler waits for all of it. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "base/pool.h"
#include "base/types.h"

namespace underway::runtime {

class EventLoop;
class Scheduler;

// Invariant: each action runs exactly once, and before Stop returns if it was set before.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler);
  ~Timer() { Stop(); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // `action` must neither block nor throw. After Stop it runs at once.
  void After(Clock::duration delay, std::function<void()> action);
  // Runs the actions that are not yet due.
  void Stop();
  bool stopped() const;

 private:
  struct Actions;

  EventLoop& loop_;
  const std::shared_ptr<Actions> actions_;  // Shared with alarms, which may outlive this.
};

// Runs `work` now, and again `interval` after each run ends. It has a thread only while it runs, so
// it may block. It must not throw.
class Periodic {
 public:
  using Work = std::function<void(const std::stop_token&)>;

  Periodic(Scheduler& scheduler, std::string name, Clock::duration interval, Work work);
  // Asks a run that has begun to stop, and waits for it.
  ~Periodic();

 private:
  void Start();

  const Clock::duration interval_;
  const Work work_;
  std::stop_source stop_;
  Pool thread_;
  Timer timer_;
};

}  // namespace underway::runtime
