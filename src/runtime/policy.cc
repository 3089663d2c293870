#include "runtime/policy.h"

#include <utility>

namespace underway::runtime {
namespace {

constexpr std::chrono::milliseconds kMostApplyLag{100};
// Jobs in the idle class seldom make requests wait for a core, and a noisy machine often does.
constexpr double kSocketTolerance = 4;
constexpr Seconds kDiskSharedFor{3};

}  // namespace

void Policy::SetCeilings(const Machine& machine) {
  cores_.SetCeiling(machine);
  for (const Direction way : {kRead, kWrite}) disk_[way].SetCeiling(machine.disk[way]);
}

void Policy::ObserveWaits(const Waits& waits, Seconds elapsed, bool starved) {
  const bool job_ran = std::exchange(job_ran_, false);
  socket_.Observe(waits.socket, elapsed, job_ran);
  const double pressure = starved || waits.apply_lag > kMostApplyLag
                              ? kUnlimited
                              : socket_.pressure() / kSocketTolerance;
  // After a time without background work, the waits are not its doing.
  cores_.ObserveQueue(elapsed > 10 * kWaitsInterval ? 0 : pressure, elapsed);

  const bool disturbed = job_ran || disk_[kRead].stalled() || disk_[kWrite].stalled();
  log_sync_.Observe(waits.log_sync, elapsed, disturbed);
  table_read_.Observe(waits.table_read, elapsed, disturbed);
  since_disk_request_ =
      log_sync_.any() || table_read_.any() ? Seconds::zero() : since_disk_request_ + elapsed;
  const bool queued = log_sync_.pressure() > 1 || table_read_.pressure() > 1;
  for (DiskBudget& budget : disk_) budget.Observe(elapsed, queued);
}

Deadline Policy::ChargeCore(Priority priority, Clock::time_point now, Seconds used) {
  job_ran_ = job_ran_ || priority == Priority::kJob;
  return cores_.Charge(priority, now, used);
}

Deadline Policy::ChargeDisk(Direction direction, Clock::time_point now, uint64_t bytes,
                            Clock::duration waited, bool exempt) {
  return disk_[direction].Charge(now, bytes, waited, exempt || !DiskIsShared());
}

double Policy::disk_rate(Direction direction) const {
  return DiskIsShared() ? disk_[direction].rate() : kUnlimited;
}

bool Policy::DiskIsShared() const { return since_disk_request_ < kDiskSharedFor; }

}  // namespace underway::runtime
