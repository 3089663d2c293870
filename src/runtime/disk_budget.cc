#include "runtime/disk_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway::runtime {
namespace {

constexpr double kSafeShare = 0.86;  // Of the capacity.
constexpr double kClearShare = 0.9;  // Below this, stalls have other causes.
constexpr double kNearShare = 0.96;
constexpr double kLiftedAt = 4;  // Times the capacity.
constexpr double kSameWithin = 0.2;
constexpr double kOperationsShare = 0.6;  // If smaller transfers leave less, operations are capped.
constexpr double kFullUse = 0.8;          // Of the limit. Work that moves less does not test it.
constexpr Seconds kLeastPatience{0.5};
constexpr Seconds kMostPatience{32};
constexpr double kPatienceGrowth = 8;

// A transfer stalls if it waits for longer than this and its own time at the limit.
constexpr Seconds kPromptWait{0.001};
constexpr double kFastDiskBytes = 128 << 20;  // In a second. No disk is expected to be faster.
// Shares of the time that transfers stall.
constexpr double kSlightStalls = 0.02;
constexpr double kSteadyStalls = 0.1;
constexpr double kHeavyStalls = 0.4;
constexpr size_t kPeriodsKept = 3;
constexpr Seconds kLongestPeriod{1};  // A longer one had no work for most of its time.

constexpr double kFloorShare = 0.25;  // Of the peak.
constexpr double kVerySlow = 20 << 20;
constexpr double kLeastCapacity = 256 << 10;
constexpr Seconds kShortMemory{1};
constexpr Seconds kPeakMemory{30};

}  // namespace

void DiskBudget::SetCeiling(const DiskCap& cap) {
  ceiling_ = kSafeShare * std::min(cap.bytes, cap.operations * kTransferBytes);
  counts_operations_ = counts_operations_ || cap.operations != kUnlimited;
}

size_t DiskBudget::transfer_bytes() const {
  const bool small = !counts_operations_ && (very_slow_ || ceiling_ < kVerySlow);
  return small ? kTransferBytes / 8 : kTransferBytes;
}

double DiskBudget::Growth() const {
  return capacity_ == kUnlimited ? 1 : std::pow(kSafeShare, 1 - std::pow(worked_ / patience_, 2));
}

double DiskBudget::rate() const { return std::min(ceiling_, capacity_ * Growth()); }

Deadline DiskBudget::Charge(Clock::time_point now, uint64_t bytes, Clock::duration waited,
                            bool exempt) {
  const auto amount = static_cast<double>(bytes);
  const double limit = rate();
  current_.bytes += amount;
  if (waited > kPromptWait + Seconds(amount / std::min(limit, kFastDiskBytes))) {
    current_.stalled += std::min(waited, now - std::exchange(stalled_until_, now));
  }
  return exempt || bytes == 0 ? now : bucket_.Take(now, amount, limit);
}

void DiskBudget::Observe(Seconds elapsed, bool requests_queued) {
  Period period = std::exchange(current_, {});
  period.length = elapsed;
  period.requests_queued = requests_queued;
  const double moved = period.bytes / elapsed.count();
  const double weight = std::min(1.0, elapsed / kShortMemory);
  throughput_ = std::lerp(throughput_, moved, weight);
  if (moved > 0) peak_ = std::max(throughput_, peak_ * std::exp(-elapsed / kPeakMemory));

  // A capacity that was found only once may be an accident, so it lapses even if it is not tested.
  if (capacity_ != kUnlimited && (patience_ == kLeastPatience || moved >= kFullUse * rate())) {
    if (Growth() < kClearShare)
      usual_stalls_ = std::lerp(usual_stalls_, period.stalled / elapsed, weight);
    worked_ += elapsed;
    if (Growth() > kLiftedAt) {
      capacity_ = kUnlimited;
      very_slow_ = false;
    }
  }

  recent_.push_back(period);
  if (elapsed - period.stalled > kLongestPeriod) recent_.clear();
  while (recent_.size() > kPeriodsKept ||
         (!recent_.empty() && recent_.front().stalled == Seconds::zero())) {
    recent_.pop_front();
  }
  if (std::ranges::any_of(recent_, &Period::requests_queued)) LowerIfCongested();
}

// Any disk stalls now and then. So slight stalls count only where the capacity is expected.
void DiskBudget::LowerIfCongested() {
  const auto periods_over = [&](double share) {
    return std::ranges::count_if(recent_, [&](const Period& period) {
      return period.stalled / period.length > std::min(kHeavyStalls, share + 2 * usual_stalls_);
    });
  };
  double bytes = 0;
  Seconds length{};
  for (const Period& period : recent_) {
    bytes += period.bytes;
    length += period.length;
  }
  const double moved = bytes / length.count();
  const bool expected = capacity_ != kUnlimited && Growth() >= kNearShare &&
                        std::abs(moved / capacity_ - 1) < kSameWithin;
  const bool congested = periods_over(kSteadyStalls) >= 3 || periods_over(kHeavyStalls) >= 2 ||
                         (expected && periods_over(kSlightStalls) >= 2);
  if (congested) Lower(moved, expected);
}

void DiskBudget::Lower(double moved, bool expected) {
  const bool limited = capacity_ != kUnlimited;
  if (limited && transfer_bytes() < kTransferBytes && moved < kOperationsShare * capacity_) {
    counts_operations_ = true;
    moved = capacity_;
  }
  very_slow_ = limited && moved < kVerySlow;
  patience_ = expected ? std::min(kPatienceGrowth * patience_, kMostPatience) : kLeastPatience;
  capacity_ = std::max({moved, kFloorShare * peak_, kLeastCapacity});
  worked_ = {};
  recent_.clear();
}

}  // namespace underway::runtime
