// The one owner of a member's cores and disk. Requests come first, and never call it. Threads that
// do background work (task.h) report what they use, and it tells them when to go on (policy.h).
//
// Those calls also take its readings. Its one thread serves timers (timer.h). Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "runtime/backlog.h"
#include "runtime/head_start.h"
#include "runtime/machine.h"
#include "runtime/waits.h"
#include "runtime/weighted_queue.h"

namespace underway::runtime {

class EventLoop;
class IdleClass;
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
  void SetCompactionBacklog(double backlog);
  Backlogs backlogs() const { return {flushes_, compactions_, flush_is_awaited_}; }
  // For some seconds after a backlog was high, upkeep comes first on the cores.
  bool hurried(Priority priority) const;
  // For a build that should end within seconds. It lasts no longer than the result, which must not
  // outlive the scheduler.
  [[nodiscard]] std::shared_ptr<void> GiveHeadStart();

  // This member keeps its cores busy, and nothing else does. See placement.h.
  void SetOwnsBusyCores(bool owns) { owns_busy_cores_ = owns; }
  bool owns_busy_cores() const { return owns_busy_cores_; }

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
  Deadline ChargeCore(Priority priority, Seconds used);
  Turn ChargeDisk(Priority priority, Direction direction, DiskUse use, Clock::duration waited);
  Deadline Due(Direction direction, WeightedQueue::Ticket ticket);
  void Observe(Clock::time_point now);
  void Hurry(std::atomic<Deadline>& until, double backlog);
  void Divide(Clock::time_point now);

  const std::function<Machine()> read_machine_;
  const Machine machine_ = read_machine_();
  const std::function<Waits()> waits_;
  std::atomic<double> flushes_ = 0;
  std::atomic<double> compactions_ = 0;
  std::atomic<bool> flush_is_awaited_ = false;
  std::atomic<Deadline> flushes_behind_until_;
  std::atomic<Deadline> compactions_behind_until_;
  std::atomic<Deadline> near_stall_until_;  // Then no upkeep waits for a head start to end.
  std::atomic<bool> owns_busy_cores_ = false;
  std::array<std::atomic<double>, 2> disk_rates_ = {kUnlimited, kUnlimited};
  std::array<std::atomic<size_t>, 2> transfer_bytes_ = {kTransferBytes, kTransferBytes};
  std::atomic<bool> reads_ahead_ = true;

  std::once_flag timer_loop_started_;
  std::shared_ptr<EventLoop> timer_loop_;
  const std::unique_ptr<IdleClass> idle_class_;

  std::mutex mutex_;  // Guards the rest. Its holder may be in the idle class.
  HeadStart head_start_;
  Machine latest_machine_ = machine_;
  const std::unique_ptr<Policy> policy_;
  Clock::time_point use_read_at_ = Clock::now();
  Clock::time_point waits_read_at_ = use_read_at_;
  Clock::time_point machine_read_at_ = use_read_at_;
  Seconds used_;
};

// By the clock of a process or a thread, such as CLOCK_THREAD_CPUTIME_ID.
Seconds ProcessorTime(clockid_t clock);

}  // namespace underway::runtime
