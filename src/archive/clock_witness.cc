#include "archive/clock_witness.h"

#include <algorithm>
#include <cstdlib>

#include "effect/entry.h"

namespace underway::archive {
namespace {

// The leader's and the reporting member's clocks may each be half a second off.
constexpr int64_t kToleranceMs = 1000;
// After this long, drift could pass for the end of a fall.
constexpr int64_t kProvisionalMs = 3'600'000;
// A member that tells too early a time, since its messages waited, is right again this soon.
constexpr int64_t kStaleMs = 5000;

}  // namespace

std::optional<ClockWitness::Step> ClockWitness::StepTo(const raft::Entry& entry) {
  interrupted_ |= entry.position != last_ + 1 || entry.term != term_;
  last_ = entry.position;
  term_ = entry.term;
  if (entry.kind != raft::EntryKind::kData) return std::nullopt;
  const std::string_view payload = entry.payload.bytes();
  const std::optional<Stamp> stamp = effect::StampOf(payload);
  if (!stamp) return std::nullopt;
  if (effect::HasLateStamp(payload)) {
    interrupted_ = true;
    return std::nullopt;
  }
  const bool stood = std::exchange(stamp_ms_, stamp->wall_ms) == stamp->wall_ms;
  const int64_t now_ms = effect::SetbackOf(payload).value_or(stood ? clock_ms_ : stamp_ms_);
  // The size of such a setback shows only when the stamps go on, so the outage is judged again.
  const bool may_be_outage = std::exchange(interrupted_, false) || (stands_ && !stood);
  stands_ = (stands_ || may_be_outage) && stood && !effect::SetbackOf(payload);
  return Step{std::exchange(clock_ms_, now_ms), now_ms, may_be_outage};
}

std::vector<Doubt> ClockWitness::Watch(const Batch& batch) {
  std::vector<Doubt> doubts;
  std::vector<Outage> outages = std::exchange(unjudged_, {});
  std::erase_if(outages, [&](const Outage& each) {
    return !batch.set_ms || each.read_ms + kStaleMs < batch.asked_ms;
  });
  bool has_time = false, is_broken = false;
  for (const raft::Entry& entry : batch.entries) {
    const std::optional<Step> step = StepTo(entry);
    if (!step) continue;
    has_time = true;
    const int64_t step_ms = step->to_ms - step->from_ms;
    const int64_t offset_ms = step->to_ms - batch.answered_ms;
    is_broken |= step->may_be_outage || step_ms < 0 || step_ms > kLongestStepMs;
    if (step_ms > 2 * kToleranceMs) leap_ = *step;
    if (step->may_be_outage) {
      outages.push_back({*step, batch.answered_ms});
    } else if (offset_ms_ && step_ms > kLongestStepMs && offset_ms - *offset_ms_ < step_ms / 2) {
      // It was a freeze, or a jump that is read late. Both are allowed for.
      doubts.push_back({{step->from_ms + 1, step->to_ms}, Doubt::kFreeze});
      *offset_ms_ += step_ms;
    }
    offset_ms_ = std::max(offset_ms_.value_or(offset_ms), offset_ms);
  }
  // Release 0.6.0 tells no time, so its newest stamp stands in. A lag then looks like a fall.
  const bool is_current = has_time && !batch.more;
  if (!offset_ms_ || (!batch.set_ms && !is_current)) return doubts;

  const int64_t set_ms = batch.set_ms.value_or(clock_ms_);
  Measure(batch, set_ms);
  fall_.is_logged |= fall_.ms != 0 && is_broken;
  if (fall_.ms == 0 && batch.set_ms) unjudged_ = outages;
  for (const auto& [outage, read_ms] : outages) {
    // The first step has no beginning, and one that ends in the future came before the fall.
    if (outage.from_ms == 0 || outage.to_ms > set_ms + kToleranceMs) continue;
    // Delayed messages can make a member tell too early a time, so the log must bear the fall out.
    const int64_t most_fallen_ms = fall_.from_offset_ms - (outage.to_ms - read_ms);
    if (fall_.ms == 0 || most_fallen_ms <= kToleranceMs) continue;
    const int64_t fell_ms = std::min(fall_.ms, most_fallen_ms + kToleranceMs);
    const Range times{outage.from_ms - fell_ms + 1, std::min(outage.from_ms, outage.to_ms)};
    if (times.earliest_ms > times.latest_ms) continue;
    std::vector<Doubt> sides{{times, Doubt::kPassedTwice}};
    // If the clocks are slow now, the outage ended later than the log says.
    if (batch.set_ms && batch.wall_ms - set_ms > std::max(kToleranceMs, fell_ms / 2)) {
      const Range late{outage.from_ms + 1, std::min(outage.to_ms + fell_ms, batch.wall_ms)};
      if (late.earliest_ms <= late.latest_ms) sides.push_back({late, Doubt::kPassedTwice});
    }
    doubts.insert(doubts.end(), sides.begin(), sides.end());
    if (fall_.was_correction) continue;
    provisional_.push_back({std::move(sides), outage,
                            fall_.from_offset_ms - std::min(kToleranceMs, fell_ms / 2),
                            batch.answered_ms + (batch.set_ms ? kStaleMs : kProvisionalMs),
                            batch.answered_ms + kProvisionalMs});
  }
  Settle(batch.answered_ms, doubts);
  if (is_current && !stands_ && HasPassedFall(batch, set_ms)) fall_ = {};
  return doubts;
}

bool ClockWitness::HasPassedFall(const Batch& batch, int64_t set_ms) const {
  // A stamp that is still in the future is from before the fall.
  if (clock_ms_ < fall_.to_ms - kToleranceMs || clock_ms_ > set_ms + kToleranceMs) return false;
  // So may be one that looks current, if a pause was as long as the fall. That cannot be so if the
  // fall is undone. Without the set's time, it is this very stamp that shows the fall.
  return fall_.is_logged || clock_ms_ > fall_.to_ms + kStaleMs || !batch.set_ms ||
         offset_ms_ >= fall_.from_offset_ms - kToleranceMs;
}

void ClockWitness::Measure(const Batch& batch, int64_t set_ms) {
  const int64_t most_ms = set_ms - batch.asked_ms;
  const int64_t from_ms = fall_.ms != 0 ? std::max(fall_.from_offset_ms, *offset_ms_) : *offset_ms_;
  if (const int64_t ms = from_ms - most_ms; ms > std::max(kToleranceMs, fall_.ms)) {
    fall_ = {ms, from_ms, set_ms, std::abs(set_ms - batch.wall_ms) < std::min(kToleranceMs, ms / 4),
             fall_.is_logged};
  }
  offset_ms_ = std::min(*offset_ms_, most_ms);
  std::erase_if(provisional_,
                [&](const Provisional& each) { return each.until_ms < batch.asked_ms; });
}

void ClockWitness::Settle(int64_t steady_ms, std::vector<Doubt>& doubts) {
  std::erase_if(provisional_, [&](const Provisional& each) {
    if (offset_ms_ < each.undone_offset_ms) return false;
    const bool leapt = leap_.to_ms > each.outage.to_ms;
    if (!leapt && steady_ms <= each.refutable_until_ms) {
      refuted_.insert(refuted_.end(), each.doubts.begin(), each.doubts.end());
    } else if (const Range since{each.outage.from_ms + 1, clock_ms_ - 1};
               since.earliest_ms <= since.latest_ms) {
      // The clocks were slow since the outage, or are fast again. Nothing tells which.
      doubts.push_back({since, Doubt::kPassedTwice});
    }
    return true;
  });
}

}  // namespace underway::archive
