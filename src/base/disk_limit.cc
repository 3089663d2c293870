#include "base/disk_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kMoment{10};
constexpr double kRecentSeconds = 0.2;  // All the moments.
constexpr double kCapPeriodSeconds = 0.1;
constexpr std::chrono::milliseconds kCatchUp{15};  // Of time not used.
constexpr std::chrono::seconds kMostDebt{1};       // Urgent work is charged but does not wait.

// A stall is this much longer than a few usual waits, which on some disks are long.
constexpr double kStallSeconds = 0.003;
constexpr double kUsualWaits = 3;
constexpr double kUsualWaitRise = 1.15;  // Steps that tend to the upper quartile.
constexpr double kUsualWaitFall = 0.95;
constexpr double kLeastUsualWaitSeconds = 0.0003;
// Of the recent time, stalled.
constexpr double kShareToBegin = 0.2;
constexpr double kSaturatedShare = 0.6;

// A cap stalls again soon, and an accident does not. Two long stalls are as telling as four.
constexpr Seconds kStreakGap{0.7};
constexpr Seconds kLeastStallGap{0.07};  // A cap stalls once in a period.
constexpr int kTellingStalls = 4;
constexpr double kLongStallSeconds = 0.06;

constexpr double kLeastFirstKnee = 16 << 20;  // One stall does not prove a very slow disk.
constexpr double kLeastKnee = 256 << 10;
constexpr double kMostRate = 4e9;

// Of the knee.
constexpr double kSafeShare = 0.88;
constexpr double kNearShare = 0.94;
constexpr double kProofShare = 0.8;  // A lower trial may have had too little to do.
// Of the proven rate.
constexpr double kDoubtfulShare = 0.9;
constexpr double kFloorShare = 0.25;  // Stalls that this does not cure have another cause.

constexpr double kDeepestCut = 0.5;
constexpr double kFastestGrowth = 1.4;  // In e-foldings a second.
// Patience, for a knee that is a guess, one that is new or in doubt, and one that was met again.
constexpr double kGuessedSeconds = 0.75;
constexpr double kUnsureSeconds = 3;
constexpr double kSureSeconds = 12;

constexpr std::chrono::seconds kTrial{2};
constexpr std::chrono::seconds kStale{60};
constexpr double kNeedlessShare = 0.25;  // Of a trial's bytes, held.

}  // namespace

Deadline DiskLimit::Charge(Clock::time_point now, uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  At(now).bytes += amount;
  if (rate_ && now - trial_.began >= kTrial) EndTrial(now);
  if (!rate_) return now;
  const Seconds cost(amount / *rate_);
  paid_until_ = std::clamp(paid_until_, now - kCatchUp, now + kMostDebt) +
                std::chrono::duration_cast<Clock::duration>(cost);
  trial_.bytes += amount;
  if (paid_until_ > now) {
    trial_.held_bytes += amount;
    Grow(cost.count());
  }
  return paid_until_;
}

void DiskLimit::Waited(Clock::time_point now, Clock::duration wait) {
  const double seconds = Seconds(wait).count();
  const bool stall = seconds > kStallSeconds + kUsualWaits * usual_wait_seconds_;
  usual_wait_seconds_ *= seconds > usual_wait_seconds_ ? kUsualWaitRise : kUsualWaitFall;
  usual_wait_seconds_ = std::max(usual_wait_seconds_, kLeastUsualWaitSeconds);
  if (stall) {
    // Another transfer may have reported the rest.
    const double unseen = std::min(seconds, Seconds(now - stalled_at_).count());
    if (unseen >= kStallSeconds) Stalled(now, unseen);
  } else if (rate_ && seconds > kStallSeconds) {
    Grow(seconds);  // The disk itself sets the pace.
  }
}

void DiskLimit::Suspect(Clock::time_point now, double knee) {
  if (rate_) return;
  knee_ = knee;
  rate_ = kSafeShare * knee;
  proven_ = 0;
  ProbeAgain(kGuessedSeconds);
  streak_ = {.stalls = kTellingStalls - 1};
  trial_ = {.began = now};
  stalled_at_ = paid_until_ = now;
}

DiskLimit::Moment& DiskLimit::At(Clock::time_point now) {
  const int64_t number = now.time_since_epoch() / kMoment;
  Moment& moment = moments_[number % moments_.size()];
  if (moment.number != number) moment = {.number = number};
  return moment;
}

DiskLimit::Moment DiskLimit::Recent(Clock::time_point now) const {
  Moment sum;
  for (const Moment& moment : moments_) {
    if (now.time_since_epoch() / kMoment - moment.number >= std::ssize(moments_)) continue;
    sum.bytes += moment.bytes;
    sum.stalled_seconds += moment.stalled_seconds;
  }
  return sum;
}

void DiskLimit::EndTrial(Clock::time_point now) {
  const Trial trial = std::exchange(trial_, {.began = now});
  const double sustained = trial.bytes / Seconds(now - trial.began).count();
  proven_ = std::max(proven_, sustained);
  if (now - trial.began > kStale) ProbeAgain(kUnsureSeconds);
  const bool idle = trial.held_bytes < kNeedlessShare * trial.bytes;
  if (idle && sustained > knee_ && stalled_at_ < trial.began) rate_.reset();
}

void DiskLimit::Stalled(Clock::time_point now, double seconds) {
  At(now).stalled_seconds += seconds;
  const Moment recent = Recent(now);
  const double share = recent.stalled_seconds / kRecentSeconds;
  const double achieved = recent.bytes / kRecentSeconds;
  if (rate_) {
    if (share >= kSaturatedShare) {
      proven_ = std::min(proven_, achieved);
      trial_ = {.began = now};
    }
    if (now - stalled_at_ > kStreakGap + Seconds(seconds)) streak_ = {};
    if (now - streak_.counted_at >= kLeastStallGap) Cut(now, seconds);
    paid_until_ = std::max(paid_until_, now);
  } else if (share >= kShareToBegin) {
    Suspect(now, std::max(kLeastFirstKnee, achieved));
  }
  stalled_at_ = now;
}

void DiskLimit::Cut(Clock::time_point now, double stalled_seconds) {
  const double rate = rate_.value_or(knee_);
  const double fitting = rate * std::max(kDeepestCut, 1 - stalled_seconds / kCapPeriodSeconds);
  streak_ = {streak_.stalls + 1, streak_.seconds + stalled_seconds, std::max(streak_.knee, fitting),
             now};
  if (streak_.stalls >= (streak_.seconds < kLongStallSeconds ? kTellingStalls : 2)) {
    knee_ = std::exchange(streak_, {.counted_at = now}).knee;
    ProbeAgain(kUnsureSeconds);
  } else if (rate >= kNearShare * knee_ && stalled_seconds < kLongStallSeconds) {
    knee_ = std::max(knee_, fitting);
    const bool met = patience_seconds_ >= kUnsureSeconds && probed_seconds_ < 2 * patience_seconds_;
    ProbeAgain(met ? kSureSeconds : kUnsureSeconds);
  }
  // A cap forgives a short excess, so a rising limit passes it before the stall.
  if (proven_ > kProofShare * knee_) knee_ = std::min(knee_, proven_);
  knee_ = std::max({knee_, kFloorShare * proven_, kLeastKnee});
  if (knee_ < kDoubtfulShare * proven_) {
    patience_seconds_ = std::min(patience_seconds_, kUnsureSeconds);
  }
  rate_ = std::clamp(fitting, kDeepestCut * Goal(), Goal());
}

void DiskLimit::ProbeAgain(double patience_seconds) {
  patience_seconds_ = patience_seconds;
  probed_seconds_ = 0;
}

// After this much work at the limit. One that holds nobody back has not been tried.
void DiskLimit::Grow(double seconds) {
  seconds = std::min(seconds, kCapPeriodSeconds);
  probed_seconds_ += seconds;
  const double rate = std::min(Goal(), rate_.value_or(knee_) * std::exp(kFastestGrowth * seconds));
  rate_ = rate < kMostRate ? std::optional(rate) : std::nullopt;
}

// Nearly flat for most of the patience, and then ever steeper.
double DiskLimit::Goal() const {
  const double age = probed_seconds_ / patience_seconds_;
  return kSafeShare * knee_ * std::exp((1 - kSafeShare) * (age / 3 + std::pow(age, 4)));
}

}  // namespace underway
