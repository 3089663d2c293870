#include "runtime/policy.h"

#include <algorithm>
#include <utility>

namespace underway::runtime {
namespace {

constexpr std::chrono::milliseconds kMostApplyLag{100};
// Jobs in the idle class seldom make requests wait for a core, and a noisy machine often does.
constexpr double kSocketTolerance = 4;
constexpr Seconds kDiskSharedFor{3};
constexpr double kBytesPerRead = 8 << 10;  // Of a request.

}  // namespace

void Policy::SetCeilings(const Machine& machine) {
  cores_.SetCeiling(machine);
  for (const Direction way : {kRead, kWrite}) disk_[way].SetCeiling(machine.disk[way]);
}

void Policy::ObserveWaits(const Waits& waits, Seconds elapsed) {
  const bool job_ran = std::exchange(job_ran_, false);
  socket_.Observe(waits.socket, elapsed, job_ran);
  const double pressure =
      waits.apply_lag > kMostApplyLag ? kUnlimited : socket_.pressure() / kSocketTolerance;
  // After a time without background work, the waits are not its doing.
  cores_.ObserveQueue(elapsed > 10 * kWaitsInterval ? 0 : pressure, elapsed);

  const int64_t syncs = waits.log_syncs.Count() - log_syncs_;
  log_syncs_ += syncs;
  const int64_t reads = waits.table_reads - std::exchange(table_reads_, waits.table_reads);
  since_disk_request_ = syncs + reads > 0 ? Seconds::zero() : since_disk_request_ + elapsed;
  sync_.Observe(waits.log_syncs, elapsed);
  const auto moved = [&](Direction way) {
    return static_cast<double>(waits.disk_bytes[way] -
                               std::exchange(disk_bytes_[way], waits.disk_bytes[way]));
  };
  disk_[kRead].Observe(elapsed,
                       {kBytesPerRead * static_cast<double>(reads), static_cast<double>(reads)},
                       moved(kRead));
  const auto logged =
      static_cast<double>(waits.log_bytes - std::exchange(log_bytes_, waits.log_bytes));
  disk_[kWrite].Observe(elapsed, {logged, kOperationsPerSync * static_cast<double>(syncs)},
                        moved(kWrite));
}

Deadline Policy::ChargeCore(Priority priority, Clock::time_point now, Seconds used) {
  job_ran_ = job_ran_ || priority == Priority::kJob;
  return cores_.Charge(priority, now, used);
}

Deadline Policy::ChargeDisk(Priority priority, Direction direction, Clock::time_point now,
                            DiskUse use, Clock::duration waited, bool exempt) {
  const Deadline until = disk_[direction].Charge(now, use, waited, exempt || !DiskIsShared());
  if (priority != Priority::kJob || direction != kWrite || !DiskIsShared()) return until;
  return std::max(until, sync_.Charge(now, use.bytes));
}

double Policy::disk_rate(Direction direction) const {
  if (!DiskIsShared()) return kUnlimited;
  return std::min(disk_[direction].rate(), direction == kWrite ? sync_.rate() : kUnlimited);
}

bool Policy::DiskIsShared() const { return since_disk_request_ < kDiskSharedFor; }

}  // namespace underway::runtime
