// Decides when background work may go on, from what it has used and how long requests queue.
// No clock, thread or I/O, so tests run it against a simulated machine. Not thread-safe.
#pragma once

#include <array>

#include "base/metrics.h"
#include "runtime/core_budget.h"
#include "runtime/disk_budget.h"
#include "runtime/queue_time.h"
#include "runtime/sync_budget.h"

namespace underway::runtime {

// Running totals of the time that requests have waited.
struct Waits {
  metrics::Distribution socket;     // For a core.
  metrics::Distribution log_syncs;  // For the disk.
  int64_t table_reads = 0;          // How often, likewise.
  Clock::duration apply_lag{};      // Of the oldest entry now.
  int64_t log_bytes = 0;
  std::array<int64_t, 2> disk_bytes{};  // By Direction: Machine::Moved.
};

class Policy {
 public:
  // How often to call each Observe while there is background work, and once before it begins.
  static constexpr std::chrono::milliseconds kUseInterval{20};
  static constexpr std::chrono::milliseconds kWaitsInterval{100};

  explicit Policy(const Machine& machine) { SetCeilings(machine); }
  void SetCeilings(const Machine& machine);

  // The whole process's, since the last call.
  void ObserveUse(Seconds used, Seconds elapsed) { cores_.ObserveUse(used, elapsed); }
  void ObserveWaits(const Waits& waits, Seconds elapsed);
  CoreBudget& cores() { return cores_; }

  // Both return when the thread may go on. A transfer that is `exempt` is counted but need not
  // wait.
  Deadline ChargeCore(Priority priority, Clock::time_point now, Seconds used);
  Deadline ChargeDisk(Priority priority, Direction direction, Clock::time_point now, DiskUse use,
                      Clock::duration waited, bool exempt = false);

  // kUnlimited while no request uses the disk.
  double disk_rate(Direction direction) const;
  size_t transfer_bytes(Direction direction) const { return disk_[direction].transfer_bytes(); }
  bool operations_are_scarce(Direction direction) const {
    return disk_[direction].operations_are_scarce();
  }

 private:
  bool DiskIsShared() const;

  CoreBudget cores_;
  std::array<DiskBudget, 2> disk_;
  SyncBudget sync_;
  QueueTime socket_;
  int64_t log_syncs_ = 0;
  int64_t log_bytes_ = 0;
  int64_t table_reads_ = 0;
  std::array<int64_t, 2> disk_bytes_{};
  bool job_ran_ = false;  // Since ObserveWaits.
  Seconds since_disk_request_{kUnlimited};
};

}  // namespace underway::runtime
