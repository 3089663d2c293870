#include "archive/clock_witness.h"

#include <algorithm>

#include "effect/entry.h"

namespace underway::archive {
namespace {

// The leader's and the reporting member's clocks may each be half a second off.
constexpr int64_t kToleranceMs = 1000;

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
  return Step{std::exchange(clock_ms_, now_ms), now_ms, std::exchange(interrupted_, false)};
}

std::vector<Doubt> ClockWitness::Watch(const Batch& batch) {
  std::vector<Doubt> doubts;
  std::vector<Step> outages;
  bool has_time = false;
  for (const raft::Entry& entry : batch.entries) {
    const std::optional<Step> step = StepTo(entry);
    if (!step || !batch.set_ms) continue;
    has_time = true;
    const int64_t step_ms = step->to_ms - step->from_ms;
    const int64_t offset_ms = step->to_ms - batch.answered_ms;
    if (step->may_be_outage) {
      outages.push_back(*step);
    } else if (offset_ms_ && step_ms > kLongestStepMs && offset_ms - *offset_ms_ < step_ms / 2) {
      // It was a freeze, or a jump that is read late. Both are allowed for.
      doubts.push_back({{step->from_ms + 1, step->to_ms}, Doubt::kFreeze});
      *offset_ms_ += step_ms;
    }
    offset_ms_ = std::max(offset_ms_.value_or(offset_ms), offset_ms);
  }
  if (!batch.set_ms || !offset_ms_) return doubts;

  const int64_t most_ms = *batch.set_ms - batch.asked_ms;
  if (*offset_ms_ - most_ms > std::max(kToleranceMs, fell_ms_)) {
    fell_ms_ = *offset_ms_ - most_ms;
    fell_from_offset_ms_ = *offset_ms_;
    fell_to_ms_ = *batch.set_ms;
  }
  offset_ms_ = std::min(*offset_ms_, most_ms);
  for (const Step& outage : outages) {
    // Delayed messages can make a member tell too early a time, so the log must bear the fall out.
    const int64_t most_fallen_ms = fell_from_offset_ms_ - (outage.to_ms - batch.answered_ms);
    if (fell_ms_ == 0 || most_fallen_ms <= kToleranceMs) continue;
    const int64_t fell_ms = std::min(fell_ms_, most_fallen_ms + kToleranceMs);
    const Range times{outage.from_ms - fell_ms + 1, std::min(outage.from_ms, outage.to_ms)};
    if (times.earliest_ms <= times.latest_ms) doubts.push_back({times, Doubt::kPassedTwice});
  }
  if (has_time && !batch.more && clock_ms_ >= fell_to_ms_ - kToleranceMs) fell_ms_ = 0;
  return doubts;
}

}  // namespace underway::archive
