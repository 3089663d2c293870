#include "runtime/policy.h"

#include <algorithm>
#include <utility>

namespace underway::runtime {
namespace {

constexpr Seconds kDiskSharedFor{3};
constexpr double kBytesPerSync = 4 << 10;  // It writes its last page again.

double Increase(int64_t& last, int64_t total) {
  return static_cast<double>(total - std::exchange(last, total));
}

}  // namespace

void Policy::SetCeilings(const Machine& machine) {
  for (const Direction way : {kRead, kWrite}) disk_[way].SetCeiling(machine.disk[way]);
}

void Policy::SetBacklogs(Clock::time_point now, const Backlogs& backlogs) {
  const ByPriority<Share> shares = SharesFor(backlogs);
  for (DiskQueue& queue : disk_) queue.SetShares(now, shares);
}

void Policy::ObserveWaits(const Waits& waits, Seconds elapsed) {
  const double syncs = Increase(log_syncs_, waits.log_syncs.Count());
  const double reads = Increase(table_reads_, waits.table_reads);
  since_disk_request_ = syncs + reads > 0 ? Seconds::zero() : since_disk_request_ + elapsed;
  sync_.Observe(waits.log_syncs, elapsed);
  const auto observe = [&](Direction way, DiskUse requests) {
    disk_[way].Observe(elapsed, requests, Increase(capped_bytes_[way], waits.capped_bytes[way]),
                       DiskIsShared());
  };
  observe(kRead, {Increase(read_bytes_, waits.read_bytes) - disk_[kRead].charged_bytes(), reads});
  // The kernel's count would not do here: it has a whole folio of its cache for each sync.
  observe(kWrite, {Increase(log_bytes_, waits.log_bytes) + kBytesPerSync * syncs,
                   kOperationsPerSync * syncs});
}

DiskQueue::Place Policy::ChargeDisk(Priority priority, Direction direction, Clock::time_point now,
                                    DiskUse use, Clock::duration waited) {
  const bool job_writes = priority == Priority::kJob && direction == kWrite;
  if (job_writes && DiskIsShared()) sync_.OnJobWrite(use.bytes);
  return disk_[direction].Charge(now, priority, use, waited,
                                 job_writes ? sync_.limit() : kUnlimited);
}

double Policy::disk_rate(Direction direction) const {
  const bool synced = direction == kWrite && DiskIsShared();
  return std::min(disk_[direction].rate(), synced ? sync_.rate() : kUnlimited);
}

bool Policy::DiskIsShared() const { return since_disk_request_ < kDiskSharedFor; }

}  // namespace underway::runtime
