// The one owner of a member's cores and disk. Requests come first, and never call it. Threads that
// do background work (task.h) report what they use, and it tells them when to go on.
//
// Those calls also take its readings. Its one thread serves timers (timer.h). Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "runtime/head_start.h"
#include "runtime/policy.h"

namespace underway::runtime {

class EventLoop;
class IdleClass;

// Those that this process's metrics have recorded.
Waits RecordedWaits();

// How upkeep has fallen behind the writes, and so how much of it may wait for a head start to end.
enum class Behind {
  kCompactions,  // All of it may.
  kFlushes,      // All but flushes may.
  kNearStall,    // None may.
};

class Scheduler {
 public:
  // The machine's limits can change, so it reads them again now and then.
  explicit Scheduler(
      std::function<Machine()> machine = [] { return Machine::Read(); },
      std::function<Waits()> waits = RecordedWaits);
  ~Scheduler();

  // As it was at the start.
  const Machine& machine() const { return machine_; }

  // Upkeep is falling behind the writes. For some seconds all of it is urgent, and passes the
  // disk's limit.
  void HurryUpkeep(Behind behind);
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

  EventLoop& timer_loop();

  // As in Policy.
  Deadline ChargeCore(Priority priority, Seconds used);
  Deadline ChargeDisk(Priority priority, Direction direction, DiskUse use, Clock::duration waited);
  void Observe(Clock::time_point now);
  void ShareFloors();

  const std::function<Machine()> read_machine_;
  const Machine machine_ = read_machine_();
  const std::function<Waits()> waits_;
  std::array<std::atomic<Deadline>, 3> hurried_until_;  // By Behind.
  std::atomic<bool> owns_busy_cores_ = false;
  std::array<std::atomic<double>, 2> disk_rates_ = {kUnlimited, kUnlimited};
  std::array<std::atomic<size_t>, 2> transfer_bytes_ = {kTransferBytes, kTransferBytes};
  std::atomic<bool> reads_ahead_ = true;

  std::once_flag timer_loop_started_;
  std::shared_ptr<EventLoop> timer_loop_;
  const std::unique_ptr<IdleClass> idle_class_;

  std::mutex mutex_;
  HeadStart head_start_;
  Machine latest_machine_ = machine_;
  Policy policy_;
  Clock::time_point use_read_at_ = Clock::now();
  Clock::time_point waits_read_at_ = use_read_at_;
  Clock::time_point machine_read_at_ = use_read_at_;
  Seconds used_;
};

// By the clock of a process or a thread, such as CLOCK_THREAD_CPUTIME_ID.
Seconds ProcessorTime(clockid_t clock);

}  // namespace underway::runtime
