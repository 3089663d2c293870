// The one owner of a member's cores and disk. Requests come first, and never call it. Threads that
// do background work (task.h) report what they use, and it tells them when to go on
// (core_keeper.h, policy.h).
//
// Those calls also take its readings of the disk. Its one thread serves timers (timer.h).
// Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "runtime/backlog.h"
#include "runtime/machine.h"
#include "runtime/waits.h"
#include "runtime/weighted_queue.h"

namespace underway::runtime {

class CoreKeeper;
class EventLoop;
class Policy;

class Scheduler {
 public:
  // The machine's limits can change, so it reads them again now and then.
  explicit Scheduler(
      std::function<Machine()> machine = [] { return Machine::Read(); },
      std::function<Waits()> waits = RecordedWaits);
  ~Scheduler();

  // As it was at the start.
  const Machine& machine() const { return machine_; }

  // See Backlogs. They take no lock, so apply may call them.
  void SetFlushBacklog(double backlog, bool awaited);
  void SetCompactionBacklog(double backlog) { compactions_ = backlog; }
  Backlogs backlogs() const { return {flushes_, compactions_, flush_is_awaited_}; }

  // This member keeps its cores busy, so upkeep should use the idle class too. See placement.h.
  void SetBusy(bool busy) { busy_ = busy; }
  bool busy() const { return busy_; }

  // In bytes a second, or kUnlimited.
  double disk_rate(Direction direction) const { return disk_rates_[direction]; }
  size_t transfer_bytes(Direction direction) const { return transfer_bytes_[direction]; }
  // Whether a job should ask for bytes before it needs them. On a disk that is short of bytes that
  // gains nothing, and whatever is evicted first, or lies past the end of a round, is read twice.
  bool reads_ahead() const { return reads_ahead_; }

 private:
  friend class Task;
  friend class Timer;

  struct Turn {
    WeightedQueue::Ticket ticket;
    Deadline due;
    bool for_syncs = false;  // Rather than for the cap.
  };

  EventLoop& timer_loop();

  // As in Policy.
  Turn ChargeDisk(Priority priority, Direction direction, DiskUse use, Clock::duration waited);
  Deadline Due(Direction direction, WeightedQueue::Ticket ticket);
  // For work that has not used the disk of late. It takes no lock unless a reading is due.
  void KeepObserving(Clock::time_point now);
  void Observe(Clock::time_point now);

  const std::function<Machine()> read_machine_;
  const Machine machine_ = read_machine_();
  const std::function<Waits()> waits_;
  std::atomic<double> flushes_ = 0;
  std::atomic<double> compactions_ = 0;
  std::atomic<bool> flush_is_awaited_ = false;
  std::atomic<bool> busy_ = false;
  std::array<std::atomic<double>, 2> disk_rates_ = {kUnlimited, kUnlimited};
  std::array<std::atomic<size_t>, 2> transfer_bytes_ = {kTransferBytes, kTransferBytes};
  std::atomic<bool> reads_ahead_ = true;

  std::once_flag timer_loop_started_;
  std::shared_ptr<EventLoop> timer_loop_;
  const std::unique_ptr<CoreKeeper> cores_;

  std::mutex mutex_;  // Guards the rest. Its holder may be in the idle class.
  Machine latest_machine_ = machine_;
  const std::unique_ptr<Policy> policy_;
  std::atomic<Clock::time_point> waits_read_at_ = Clock::now();  // Read without the lock too.
  Clock::time_point machine_read_at_ = waits_read_at_;
};

// By the clock of a process or a thread, such as CLOCK_THREAD_CPUTIME_ID.
Seconds ProcessorTime(clockid_t clock);

}  // namespace underway::runtime
