// Decides when background work may use the disk. A queue for each direction divides what requests
// leave, by shares which follow backlogs (backlog.h).
//
// No clock, thread or I/O, so tests run it against a simulated machine. Not thread-safe.
#pragma once

#include <array>

#include "runtime/disk_queue.h"
#include "runtime/sync_budget.h"
#include "runtime/waits.h"

namespace underway::runtime {

class Policy {
 public:
  // How often to call ObserveWaits while there is background work, and once before it begins.
  static constexpr std::chrono::milliseconds kWaitsInterval{100};

  explicit Policy(const Machine& machine) { SetCeilings(machine); }
  void SetCeilings(const Machine& machine);
  void SetBacklogs(Clock::time_point now, const Backlogs& backlogs);

  void ObserveWaits(const Waits& waits, Seconds elapsed);

  // The thread may go on once that is due in the disk's queue.
  DiskQueue::Place ChargeDisk(Priority priority, Direction direction, Clock::time_point now,
                              DiskUse use, Clock::duration waited);

  DiskQueue& disk(Direction direction) { return disk_[direction]; }
  // Of jobs. kUnlimited while no request uses the disk.
  double disk_rate(Direction direction) const;

 private:
  bool DiskIsShared() const;

  std::array<DiskQueue, 2> disk_;
  SyncBudget sync_;
  int64_t log_syncs_ = 0;
  int64_t table_reads_ = 0;
  int64_t log_bytes_ = 0;
  int64_t read_bytes_ = 0;
  std::array<int64_t, 2> capped_bytes_{};
  Seconds since_disk_request_{kUnlimited};
};

}  // namespace underway::runtime
