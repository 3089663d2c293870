#include "runtime/disk_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway::runtime {
namespace {

// Of the capacity. Operations also come in bursts that nobody paces, as from the log.
constexpr DiskUse kSafeShare{.bytes = 0.85, .operations = 0.75};
constexpr double kStatedShare = 0.95;      // Of a stated cap on bytes.
constexpr double kLeastStatedShare = 0.1;  // However much requests take.
constexpr double kNearShare = 0.95;        // Below this, slight stalls have other causes.
constexpr double kLiftedAt = 4;
constexpr double kSameWithin = 0.2;
constexpr double kRepeatedWithin = 0.1;  // From one interval to the next.
constexpr double kFullUse = 0.8;         // Of the limit. Work that moves less does not test it.
constexpr double kHeldBack = 0.87;       // Of the limit.
constexpr Seconds kLeastPatience{0.6};
constexpr Seconds kMostPatience{40};
// A capacity that was found only once may be an accident, so it lapses slowly even if untested.
constexpr double kUntestedPace = 0.15;

// A transfer stalls if it waits for longer than this for each operation, and its own time.
constexpr Seconds kPromptWait{0.003};
constexpr double kFastDiskBytes = 128 << 20;  // In a second. No disk is expected to be faster.
// Shares of the time that transfers stall.
constexpr double kNoisy = 0.06;  // Under the limit, so much shows that it cures nothing.
constexpr double kPlainStalls = 0.15;
constexpr double kHeavyStalls = 0.3;
constexpr double kNeverUsual = 0.6;
constexpr double kUnusual = 4;  // Times the usual share.

constexpr Seconds kLongestRest{0.15};  // After a longer one, a disk has capacity in hand.
constexpr Seconds kLeastInterval{0.08};
constexpr double kLeastOperations = 12;  // In an interval.

constexpr double kFarFaster = 1.5;
constexpr double kFloorShare = 0.25;  // Of the peak.
constexpr double kSpareOfRequests =
    0.45;  // A disk that serves them very likely has this much more.
constexpr double kVerySlow = 20 << 20;
constexpr double kManyOperations = 2000;  // In a second. So many transfers keep up with any job.
constexpr double kSmallTransferBytes = 32 << 10;
constexpr Seconds kShortestMemory{0.5};
constexpr Seconds kShortMemory{1};
constexpr Seconds kPeakMemory{30};

}  // namespace

double DiskBudget::Growth() const {
  if (ceiling_.bytes != kUnlimited) return kUnlimited;
  const double growth = std::pow(kSafeShare.*unit_, 1 - std::pow(worked_ / patience_, 2));
  return growth < kLiftedAt ? growth : kUnlimited;
}

Seconds DiskBudget::TimeAtLimit(DiskUse use) const {
  const double operations =
      std::max(kSafeShare.operations * ceiling_.operations - requests_.operations,
               kFloorShare * ceiling_.operations);
  const double bytes = std::max(kStatedShare * ceiling_.bytes - std::max(uncharged_bytes_, 0.0),
                                kLeastStatedShare * ceiling_.bytes);
  const double growth = Growth();
  return Seconds(std::max({use.bytes / bytes, use.operations / operations,
                           growth == kUnlimited ? 0 : use.*unit_ / (capacity_.*unit_ * growth)}));
}

double DiskBudget::rate() const {
  const auto bytes = static_cast<double>(transfer_bytes());
  const Seconds time = TimeAtLimit({bytes, 1});
  return time > Seconds::zero() ? bytes / time.count() : kUnlimited;
}

size_t DiskBudget::transfer_bytes() const {
  if (unit_ != &DiskUse::bytes) return kTransferBytes;
  const double bytes =
      std::min(ceiling_.bytes, Growth() == kUnlimited ? kUnlimited : capacity_.bytes);
  if (bytes == kUnlimited && ceiling_.operations < kManyOperations) return 2 * kTransferBytes;
  const bool small = bytes < kVerySlow && 8 * bytes <= ceiling_.operations * kTransferBytes;
  return small ? kTransferBytes / 8 : kTransferBytes;
}

bool DiskBudget::operations_are_scarce() const {
  return TimeAtLimit({0, 1}) > TimeAtLimit({kSmallTransferBytes, 0});
}

Deadline DiskBudget::Charge(Clock::time_point now, DiskUse use, Clock::duration waited,
                            bool exempt) {
  const Seconds time = TimeAtLimit(use);
  moved_ += use.*unit_;
  charged_bytes_ += use.bytes;
  interval_.use.bytes += use.bytes;
  interval_.use.operations += use.operations;
  const Seconds own = std::max(time, Seconds(use.bytes / kFastDiskBytes));
  const bool stalled = waited > std::max(use.operations, 1.0) * kPromptWait + own;
  if (stalled && ceiling_.bytes == kUnlimited) OnStall(now, waited);
  return exempt || use.operations == 0 ? now : bucket_.Take(now, time.count(), 1);
}

void DiskBudget::OnStall(Clock::time_point now, Clock::duration waited) {
  const Clock::duration since = now - std::exchange(stalled_until_, now);
  stalled_ += std::min(waited, since);
  DiskUse moved;
  if (since - waited <= kLongestRest) {
    interval_.stalled += std::min(waited, since);
    const Seconds length = now - interval_.began;
    if (length < kLeastInterval || interval_.use.operations < kLeastOperations) return;
    moved = {interval_.use.bytes / length.count(), interval_.use.operations / length.count()};
    Judge(moved, interval_.stalled / length);
  }
  interval_ = {.before = moved, .began = now};
}

// `moved` is in a second. Any disk stalls now and then, but only a cap gives the same rate twice.
void DiskBudget::Judge(DiskUse moved, double stalled_share) {
  const auto same = [&](double DiskUse::* unit, const DiskUse& earlier, double within) {
    return std::abs(moved.*unit - earlier.*unit) < within * earlier.*unit;
  };
  const auto other = unit_ == &DiskUse::bytes ? &DiskUse::operations : &DiskUse::bytes;
  const bool limited = Growth() != kUnlimited;
  const bool unusual = stalled_share > std::min(kUnusual * usual_stalls_, kNeverUsual);
  const bool heavy = unusual && stalled_share > kHeavyStalls;
  const bool testing = unusual && Growth() >= kNearShare;
  const bool repeated = same(unit_, interval_.before, kRepeatedWithin);
  const bool known = same(unit_, capacity_, kSameWithin);
  // Until the capacity is trusted, the disk must hold the work below its limit to confirm it.
  const bool held_back =
      patience_ == kMostPatience || moved.*unit_ < kHeldBack * capacity_.*unit_ * Growth();
  if (known && testing && !held_back) return;
  if (known && testing && (limited || stalled_share > kPlainStalls)) {
    moved.*unit_ = (moved.*unit_ + capacity_.*unit_) / 2;
    // Work at its limit moves the same rate at any stall. A disk that was lately far faster shows
    // that both may be accidents.
    patience_ = peak_ > kFarFaster * moved.*unit_ ? kLeastPatience : kMostPatience;
  } else if (heavy && !known && same(other, capacity_, kSameWithin)) {
    // The mix of transfers has changed, which shows what is capped.
    unit_ = other;
    patience_ = kMostPatience;
    moved_ = throughput_ = peak_ = 0;
  } else if (heavy ? repeated || !limited || moved.*unit_ > capacity_.*unit_
                   : repeated && testing) {
    patience_ = kLeastPatience;  // A new capacity, or an accident.
  } else {
    return;
  }
  capacity_ = moved;
  requests_bytes_then_ = requests_.bytes;
  capacity_.*unit_ = std::max(moved.*unit_, kFloorShare * peak_);
  worked_ = {};
}

void DiskBudget::Observe(Seconds elapsed, DiskUse requests, double all_bytes) {
  // A total that begins or ends jumps.
  const double all = std::clamp(all_bytes / elapsed.count(), 0.0, 2 * ceiling_.bytes);
  const double uncharged = all - std::exchange(charged_bytes_, 0) / elapsed.count();
  uncharged_bytes_ =
      std::lerp(uncharged_bytes_, uncharged, std::min(1.0, elapsed / kShortestMemory));
  const double moved = std::exchange(moved_, 0) / elapsed.count();
  const double weight = std::min(1.0, elapsed / kShortMemory);
  for (const auto unit : {&DiskUse::bytes, &DiskUse::operations}) {
    requests_.*unit = std::lerp(requests_.*unit, requests.*unit / elapsed.count(), weight);
  }
  throughput_ = std::lerp(throughput_, moved, weight);
  if (moved > 0) peak_ = std::max(throughput_, peak_ * std::exp(-elapsed / kPeakMemory));
  if (unit_ == &DiskUse::bytes) peak_ = std::max(peak_, kSpareOfRequests * requests_.bytes);
  const double stalled = std::exchange(stalled_, {}) / elapsed;
  usual_stalls_ *= std::exp(-elapsed / kPeakMemory);
  if (Growth() < kNearShare && worked_ > kLongestRest) {  // By then the queue has drained.
    usual_stalls_ = std::lerp(usual_stalls_, stalled, weight / 2);
    if (usual_stalls_ > kNoisy && std::exchange(patience_, kLeastPatience) != kLeastPatience) {
      worked_ = {};
    }
  }
  if (moved >= kFullUse * capacity_.*unit_ * Growth()) {
    worked_ += elapsed;
  } else if (patience_ == kLeastPatience) {
    worked_ += kUntestedPace * elapsed;
  }
  // If a stall could no longer confirm the capacity, or requests now leave more, as after a bulk
  // load, the limit rises quickly from where it is.
  const double freed = requests_bytes_then_ - requests_.bytes;
  if (Growth() > 1 + kSameWithin || freed > kSameWithin * capacity_.bytes) {
    worked_ *= kLeastPatience / std::exchange(patience_, kLeastPatience);
  }
}

}  // namespace underway::runtime
