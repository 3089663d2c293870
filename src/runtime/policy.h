// Decides when background work may go on. A budget divides the cores that requests leave, and a
// queue for each direction of the disk divides that by shares which follow backlogs (backlog.h).
//
// No clock, thread or I/O, so tests run it against a simulated machine. Not thread-safe.
#pragma once

#include <array>

#include "runtime/core_budget.h"
#include "runtime/disk_queue.h"
#include "runtime/queue_time.h"
#include "runtime/sync_budget.h"
#include "runtime/waits.h"

namespace underway::runtime {

class Policy {
 public:
  // How often to call each Observe while there is background work, and once before it begins.
  static constexpr std::chrono::milliseconds kUseInterval{20};
  static constexpr std::chrono::milliseconds kWaitsInterval{100};

  explicit Policy(const Machine& machine) { SetCeilings(machine); }
  void SetCeilings(const Machine& machine);
  void SetBacklogs(Clock::time_point now, const Backlogs& backlogs);

  // The whole process's, since the last call.
  void ObserveUse(Seconds used, Seconds elapsed) { cores_.ObserveUse(used, elapsed); }
  void ObserveWaits(const Waits& waits, Seconds elapsed);

  // Returns when the thread may go on.
  Deadline ChargeCore(Rank rank, Clock::time_point now, Seconds used);
  // The thread may go on once that is due in the disk's queue.
  DiskQueue::Place ChargeDisk(Priority priority, Direction direction, Clock::time_point now,
                              DiskUse use, Clock::duration waited);

  CoreBudget& cores() { return cores_; }
  DiskQueue& disk(Direction direction) { return disk_[direction]; }
  // Of jobs. kUnlimited while no request uses the disk.
  double disk_rate(Direction direction) const;

 private:
  bool DiskIsShared() const;

  CoreBudget cores_;
  std::array<DiskQueue, 2> disk_;
  SyncBudget sync_;
  QueueTime socket_;
  int64_t log_syncs_ = 0;
  int64_t table_reads_ = 0;
  int64_t log_bytes_ = 0;
  int64_t read_bytes_ = 0;
  std::array<int64_t, 2> capped_bytes_{};
  bool job_ran_ = false;  // Since ObserveWaits.
  Seconds since_disk_request_{kUnlimited};
};

}  // namespace underway::runtime
