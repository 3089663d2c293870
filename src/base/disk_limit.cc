#include "base/disk_limit.h"

#include <algorithm>
#include <cmath>

namespace underway {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// Linux's control groups and some hypervisors refill an allowance this often.
constexpr auto kBeat = 100ms;
constexpr auto kBeatTolerance = 7ms;
constexpr int kMostSkippedBeats = 1;
constexpr auto kLeastStall = 5ms;
constexpr auto kPlainStall = 12ms;
constexpr auto kLongStall = 45ms;
constexpr double kShareToBegin = 0.3;  // Of the time, stalled.

constexpr Seconds kAccidentMemory{2};
constexpr double kManyAccidents = 3;

constexpr auto kMoment = 10ms;
constexpr auto kCatchUp = 15ms;  // Of time not used.
constexpr auto kMostDebt = 1s;   // Urgent work is charged but does not wait.

// In bytes a second.
constexpr double kLeastCap = 256 << 10;
constexpr double kLeastGuess = 16 << 20;
constexpr double kBurstDiscount = 0.85;  // A rested cap lets more through at first.

// Of the cap.
constexpr double kSafeShare = 0.88;
constexpr double kAgreement = 0.2;
constexpr double kRefutingFactor = 4;

constexpr double kLeastUse = 0.75;       // Of the limit. Work that moves less does not try it.
constexpr double kLeastExplained = 0.5;  // By stalls, of what the work fell short of the limit.
constexpr int kMostRetreats = 2;

constexpr double kFloorShare = 0.25;  // Of the peak, which on a rested disk passes the cap.
constexpr auto kSpell = 2s;
constexpr auto kStarvedMemory = 15s;

// By level: the work after which the limit passes the cap, and how long it lasts unconfirmed.
constexpr std::array kPatienceSeconds = {0.0, 0.8, 7.0, 18.0};
constexpr std::array<Clock::duration, 4> kLife = {0s, 5s, 3min, 10min};

bool Agree(double cap, double earlier) { return std::abs(cap / earlier - 1) < kAgreement; }

}  // namespace

Deadline DiskLimit::Charge(Clock::time_point now, uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  const int64_t number = now.time_since_epoch() / kMoment;
  Moment& moment = moments_[number % moments_.size()];
  moment = {number, amount + (moment.number == number ? moment.bytes : 0)};
  train_.bytes += amount;
  const double recent = RecentRate(now);
  peak_ = std::max(peak_, recent);

  if (level_ != kNone && (now > lapses_ || Rate() > kRefutingFactor * cap_)) {
    level_ = kNone;
    own_ = false;
  }
  if (level_ == kNone) return now;
  const Seconds cost(amount / Rate());
  paid_until_ = std::clamp(paid_until_, now - kCatchUp, now + kMostDebt) +
                std::chrono::duration_cast<Clock::duration>(cost);
  if (paid_until_ > now && (level_ == kGuessed || recent > kLeastUse * Rate())) {
    probed_seconds_ += std::min<Seconds>(cost, kBeat).count();
  }
  return paid_until_;
}

void DiskLimit::Waited(Clock::time_point from, Clock::time_point to) {
  const Clock::duration gap = to - train_.ended;
  if (to - from < kLeastStall) return;
  if (from < train_.ended && gap < kBeat / 2) return;  // Another transfer has reported it.
  const Clock::duration stall = to - std::max(from, train_.ended);
  const int64_t beats = (gap + kBeat / 2) / kBeat;
  if (beats > 0 && gap - stall < (kMostSkippedBeats + 1) * kBeat &&
      std::chrono::abs(gap - beats * kBeat) <= kBeatTolerance) {
    ++train_.stalls;
    train_.ended = to;
    train_.stalled_seconds += Seconds(stall).count();
  } else {
    accidents_ = 1 + accidents_ * std::exp(-(Seconds(to - train_.began) / kAccidentMemory));
    train_ = {.stalls = 1, .began = to, .ended = to};
  }
  Judge(stall);
}

void DiskLimit::Follow(const DiskLimit& other) {
  if (own_ || other.level_ == kNone || lapses_ == other.lapses_) return;
  if (level_ == kNone || !Agree(other.cap_, cap_)) probed_seconds_ = 0;
  level_ = std::max(other.level_, kMet);
  cap_ = other.cap_;
  lapses_ = other.lapses_;
}

// Nearly flat for most of the patience, and then ever steeper.
double DiskLimit::Rate() const {
  const double age = probed_seconds_ / kPatienceSeconds[level_];
  return kSafeShare * cap_ * (1 + (1 - kSafeShare) * (age / 4 + std::pow(age, 4)));
}

double DiskLimit::RecentRate(Clock::time_point now) const {
  double bytes = 0;
  for (const Moment& moment : moments_) {
    if (now.time_since_epoch() / kMoment - moment.number < std::ssize(moments_))
      bytes += moment.bytes;
  }
  return bytes / Seconds(moments_.size() * kMoment).count();
}

// Stalls can fall on the beat by chance. So it takes three, one fewer where the cap is expected,
// and two more among many accidents.
void DiskLimit::Judge(Clock::duration stall) {
  const double seconds = Seconds(train_.ended - train_.began).count();
  const bool noisy = accidents_ > kManyAccidents;
  const int telling = noisy ? 5 : 3;
  const double cap = train_.stalls > 1 ? std::max(kLeastCap, train_.bytes / seconds)
                                       : kBurstDiscount * RecentRate(train_.ended);
  if (train_.ended < resumes_) return;
  if (train_.stalls > 1 && cap < kFloorShare * peak_) {
    if (train_.stalls >= telling) Starved();
    return;
  }
  if (level_ == kNone) {
    if (train_.stalls >= telling && train_.stalled_seconds >= kShareToBegin * seconds) {
      Settle(noisy ? kGuessed : kMet, cap);
    } else if (hasty_ && !noisy && stall >= kLongStall && cap >= kLeastGuess) {
      Settle(train_.stalls > 1 ? kMet : kGuessed, cap);
    }
    return;
  }
  const bool expected = Rate() > cap_ || !own_ || level_ == kGuessed;
  if (train_.stalls >= telling - (expected ? 1 : 0)) {
    const bool explained = train_.stalled_seconds / seconds >= kLeastExplained * (1 - cap / Rate());
    if (cap < cap_ && !Agree(cap, cap_) && !explained) return;
    // A cap gives the same every time.
    if (noisy && level_ == kGuessed && !Agree(cap, cap_)) return;
    // Lowering the limit has not cured these stalls, so they are somebody else's.
    if (cap < cap_ && lowered_from_ > 0 && !expected) return Settle(kMet, lowered_from_);
    const double before = cap_;
    const bool again = level_ >= kMet && Agree(cap, cap_);
    Settle(again ? kMetAgain : kMet, again ? (cap + cap_) / 2 : cap);
    if (!again && cap < before) lowered_from_ = before;
  } else if (expected && level_ == kMetAgain && stall >= kPlainStall && retreats_ < kMostRetreats) {
    ++retreats_;
    probed_seconds_ = 0;
  }
}

// Either others fill the disk at times, and a limit that fits then would starve the work, or the
// cap has fallen far. If it goes on, a spell without a limit tells which.
void DiskLimit::Starved() {
  const Clock::duration since = train_.ended - starved_at_;
  if (since > kStarvedMemory) {
    starved_at_ = train_.ended;
  } else if (since > kSpell) {
    level_ = kNone;
    peak_ = 0;
    moments_ = {};
    starved_at_ = {};
    resumes_ = train_.ended + kSpell;
  }
}

void DiskLimit::Settle(Level level, double cap) {
  level_ = level;
  own_ = true;
  cap_ = cap;
  probed_seconds_ = 0;
  retreats_ = 0;
  lowered_from_ = 0;
  lapses_ = train_.ended + kLife[level];
  paid_until_ = std::max(paid_until_, train_.ended);
  train_ = {.stalls = 1, .began = train_.ended, .ended = train_.ended};
}

}  // namespace underway
