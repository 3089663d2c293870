#include "runtime/cap_finder.h"

#include <numeric>
#include <utility>

namespace underway::runtime {
namespace {

// The least evidence: an interval this long, with so many operations, stalled for this share.
constexpr Seconds kLeastInterval{0.08};
constexpr double kLeastOperations = 6;
constexpr double kLeastStalls = 0.15;
constexpr Seconds kLongestRest{0.15};  // After a longer one, a disk has capacity in hand.

constexpr double kSameWithin = 0.2;
constexpr double kResized = 2;            // Times the size of a transfer.
constexpr double kCuredStalls = 1.0 / 3;  // Of those at the cap.
constexpr Seconds kStallMemory{0.5};
constexpr double kFarFaster = 1.5;
constexpr Seconds kPeakMemory{30};
constexpr double kTestPace = 1.6;
constexpr Seconds kTestLength{1.5};  // A rested disk may allow a second's worth at once.

bool Same(double measured, double known) {
  return std::abs(measured - known) < kSameWithin * known;
}

double TransferSize(DiskUse use) { return use.bytes / use.operations; }

}  // namespace

// A disk that was lately far faster may only be having another bad spell.
bool CapFinder::IsSteady(const Cap& cap) const {
  return peak_.*cap.unit < kFarFaster * cap.all.*cap.unit;
}

// A cap that is likely to be real is tested gently, so that its stalls are shorter.
double CapFinder::pace() const {
  if (!cap_ || !testing_) return 1;
  const bool likely = cured_ && IsSteady(*cap_) && !doubtful();
  return likely && phase_.length < kTestLength / 2 ? kTestPace : kUnlimited;
}

void CapFinder::OnTransfer(Clock::time_point now, DiskUse use, Clock::duration stall) {
  tick_.moved += use;
  interval_.moved += use;
  // One that began before the cap was measured says nothing about the lease.
  if (stall == Clock::duration::zero() || now - stall < measured_at_) return;
  const Clock::duration since = now - std::exchange(stalled_until_, now);
  stall = std::min(stall, since);
  tick_.stalled += stall;
  interval_.stalled += stall;
  interval_.length += since;
  if (since - stall <= kLongestRest && (!cap_ || testing_)) {
    if (interval_.length < probation_.doubt() * kLeastInterval ||
        interval_.moved.operations < kLeastOperations) {
      return;
    }
    Measure(interval_);
  }
  interval_ = {};
}

void CapFinder::Measure(const Span& span) {
  const double stalls = span.stalled / span.length;
  if (stalls < kLeastStalls) return;
  const DiskUse moved = {span.moved.bytes / span.length.count(),
                         span.moved.operations / span.length.count()};
  Cap found{.all = foreground_, .background = moved};
  found.all += moved;
  const auto same = [&](double DiskUse::* unit) { return Same(found.all.*unit, cap_->all.*unit); };
  if (cap_) {
    // If the size of transfers has changed, the unit that stays the same is the one that is capped.
    const double resized = TransferSize(found.all) / TransferSize(cap_->all);
    const bool shown = std::max(resized, 1 / resized) > kResized;
    if (shown ? same(&DiskUse::operations) : same(cap_->unit)) {
      found.unit = shown ? &DiskUse::operations : cap_->unit;
    }
    found.unit_is_known = same(found.unit) && (shown || cap_->unit_is_known);
  }
  if (cap_ && same(found.unit)) {
    found.all.*found.unit = std::midpoint(found.all.*found.unit, cap_->all.*found.unit);
    stalls_at_cap_ = std::max(stalls_at_cap_, stalls);
    if (cured_ && IsSteady(found)) probation_.Confirm();
    if (cured_) peak_.*found.unit /= kFarFaster;  // The cap may be newer than the peak.
  } else {
    stalls_at_cap_ = stalls;
    probation_.Restart();
  }
  cap_ = found;
  measured_at_ = stalled_until_;
  Enter(/*testing=*/false);
}

void CapFinder::Observe(Seconds elapsed, DiskUse foreground) {
  foreground_ = foreground;
  probation_.Age(elapsed);
  const Span tick = std::exchange(tick_, {});
  for (const auto unit : {&DiskUse::bytes, &DiskUse::operations}) {
    const double moved = tick.moved.*unit / elapsed.count() + foreground.*unit;
    throughput_.*unit = std::lerp(throughput_.*unit, moved, std::min(1.0, elapsed / kTestLength));
    peak_.*unit = std::max(throughput_.*unit, peak_.*unit * std::exp(-elapsed / kPeakMemory));
  }
  // A cap that is confirmed waits for the next work. Any other lapses.
  if (!cap_ || (tick.moved.operations == 0 && probation_.confirmed())) return;
  phase_.length += probation_.confirmed() ? std::min(elapsed, kStallMemory) : elapsed;
  phase_.moved += tick.moved;
  if (testing_) {
    if (phase_.length < kTestLength + probation_.doubt() * kLeastInterval) return;
    // Work that wants less than the cap tests nothing. The test then goes on, with no limit shown.
    const double moved = phase_.moved.*cap_->unit / phase_.length.count() + foreground.*cap_->unit;
    if (moved > cap_->all.*cap_->unit) {
      probation_.Refute();
      cap_.reset();
    }
    lapsed_ = true;
    phase_ = {};
    return;
  }
  stalls_lately_ =
      std::lerp(stalls_lately_, tick.stalled / elapsed, std::min(1.0, elapsed / kStallMemory));
  cured_ = stalls_lately_ < kCuredStalls * stalls_at_cap_;
  if (!cured_ && !probation_.confirmed()) probation_.Refute();
  // Under a cap on operations, larger transfers could move more bytes.
  const bool outgrown = !cap_->unit_is_known && phase_.length > kTestLength &&
                        TransferSize(phase_.moved) > kResized * TransferSize(cap_->background);
  if (!cured_ || outgrown || phase_.length >= probation_.lease()) Enter(/*testing=*/true);
}

void CapFinder::Enter(bool testing) {
  testing_ = testing;
  lapsed_ = false;
  interval_ = tick_ = phase_ = {};
  stalls_lately_ = 0;
  if (testing) stalled_until_ = {};  // The next interval begins with a stall of the test.
}

}  // namespace underway::runtime
