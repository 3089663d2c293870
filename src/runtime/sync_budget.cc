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
constexpr double kClearlySlow = 1.2;  // A limit that works keeps the slowdown near 1.
constexpr int64_t kLeastSyncs = 10;   // Fewer say too little.
constexpr Seconds kLeastEvidence{0.2};
constexpr Seconds kTestLength{0.5};
constexpr Seconds kMemory{20};
constexpr Seconds kShortMemory{1};

}  // namespace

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
  const double slowly = std::min(1.0, elapsed / kMemory);
  const double quickly = std::min(1.0, elapsed / kShortMemory);
  lately_written_ = (1 - slowly) * lately_written_ + written;
  throughput_ = std::max(written / elapsed.count(), (1 - quickly) * throughput_);
  if (normal_ == Seconds::zero()) normal_ = median;
  if (median < normal_ || throughput_ < kHarmlessRate) {
    normal_ += (median < normal_ ? quickly : slowly) * (median - normal_);
  }
  probation_.Age(elapsed);
  phase_ += elapsed;

  const Seconds lasting = std::min(median, std::exchange(last_median_, median));
  const double slowdown = std::min(lasting / (kSlowFactor * normal_ + kSlack), kMostSlowdown);
  const bool slow = slowdown > kClearlySlow && throughput_ >= kFloor;
  slow_for_ = slow ? slow_for_ + elapsed : Seconds::zero();
  if (rate_ == kUnlimited) {
    if (slow_for_ < probation_.doubt() * kLeastEvidence || lately_written_ < kFreeBytes) return;
    rate_ = std::max(kFloor, throughput_ / 2);
    Enter(/*testing=*/false);
  } else if (!testing_) {
    Hold(slowdown, elapsed);
  } else if (slow) {
    probation_.Confirm();
    Enter(/*testing=*/false);
  } else if (phase_ >= kTestLength) {
    Forget(/*refuted=*/true);
  }
}

void SyncBudget::Hold(double slowdown, Seconds elapsed) {
  const bool uncured = slowdown > kClearlySlow;
  if (uncured && rate_ == kFloor) return Forget(/*refuted=*/true);
  const double doublings = (slowdown > 1 ? kHalvings : kDoublings) * (1 - slowdown);
  rate_ = std::max(kFloor, rate_ * std::exp2(doublings * elapsed.count()));
  if (lately_written_ < kFreeBytes || rate_ > kLiftedAt * std::max(throughput_, kHarmlessRate)) {
    Forget(/*refuted=*/false);
  } else if (phase_ >= probation_.lease()) {
    uncured ? Forget(/*refuted=*/true) : Enter(/*testing=*/true);
  }
}

void SyncBudget::Enter(bool testing) {
  testing_ = testing;
  phase_ = slow_for_ = last_median_ = {};
}

void SyncBudget::Forget(bool refuted) {
  refuted ? probation_.Refute() : probation_.Restart();
  rate_ = kUnlimited;
  Enter(/*testing=*/false);
}

}  // namespace underway::runtime
