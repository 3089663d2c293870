#include "runtime/sync_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway::runtime {
namespace {

constexpr double kMiB = 1 << 20;
constexpr double kFloor = 32 * kMiB;
constexpr double kHarmlessRate = 1.5 * kFloor;  // Syncs that are slow even so have another cause.
constexpr double kFreeBytes = 128 * kMiB;       // A job that writes less is over before it shows.
constexpr double kLiftedAt = 3;                 // Times what the job writes.
// The median sync may take this much longer than normal.
constexpr double kSlowFactor = 1.5;
constexpr Seconds kSlack{0.0002};
// In a second, for each unit by which the syncs' time is under or over what is allowed.
constexpr double kDoublings = 1;
constexpr double kHalvings = 2;
constexpr double kMostSlowdown = 3;
constexpr int64_t kLeastSyncs = 10;  // Fewer say too little.
constexpr Seconds kMemory{20};
constexpr Seconds kShortMemory{1};

}  // namespace

Deadline SyncBudget::Charge(Clock::time_point now, double bytes) {
  written_ += bytes;
  return limit_ == kUnlimited ? now : bucket_.Take(now, bytes, limit_);
}

// A mean would follow the stalls that any disk has now and then.
void SyncBudget::Observe(const metrics::Distribution& syncs, Seconds elapsed) {
  elapsed_ += elapsed;
  const metrics::Distribution fresh = syncs - judged_;
  if (fresh.Count() < kLeastSyncs) return;
  judged_ = syncs;
  Judge(std::chrono::microseconds(fresh.QuantileMicros(0.5)), std::exchange(written_, 0),
        std::exchange(elapsed_, {}));
}

void SyncBudget::Judge(Seconds median, double written, Seconds elapsed) {
  const double rate = written / elapsed.count();
  const double slowly = std::min(1.0, elapsed / kMemory);
  const double quickly = std::min(1.0, elapsed / kShortMemory);
  lately_written_ = (1 - slowly) * lately_written_ + written;
  throughput_ = std::max(rate, (1 - quickly) * throughput_);
  if (normal_ == Seconds::zero()) normal_ = median;
  if (median < normal_ || throughput_ < kHarmlessRate) {
    normal_ += (median < normal_ ? quickly : slowly) * (median - normal_);
  }

  const Seconds lasting = std::min(median, std::exchange(last_median_, median));
  const double slowdown = std::min(lasting / (kSlowFactor * normal_ + kSlack), kMostSlowdown);
  const bool slow = slowdown > 1;
  if (slow && throughput_ < kFloor) return;
  if (slow) limit_ = std::min(limit_, throughput_);
  const double doublings = (slow ? kHalvings : kDoublings) * (1 - slowdown);
  limit_ = std::max(kFloor, limit_ * std::exp2(doublings * elapsed.count()));
  if (lately_written_ < kFreeBytes || limit_ > kLiftedAt * std::max(throughput_, kHarmlessRate)) {
    limit_ = kUnlimited;
  }
}

}  // namespace underway::runtime
