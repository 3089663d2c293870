#include "archive/setback.h"

#include "archive/instant.h"
#include "effect/entry.h"

namespace underway::archive {
namespace {

constexpr int64_t kTwoTicksMs = 3000;
constexpr int64_t kOutage = INT64_MAX / 2;  // No setback has this size.

// The places where the set's clock passed one time.
class Crossings {
 public:
  Crossings(const Base& base, int64_t time_ms)
      : time_ms_(time_ms), last_(base.point.position), clock_ms_(base.time_ms) {}

  void Add(const raft::Entry& entry) {
    if (entry.kind != raft::EntryKind::kData || entry.position <= last_) return;  // Slices overlap.
    last_ = entry.position;
    const std::string_view payload = entry.payload.bytes();
    const std::optional<Stamp> stamp = effect::StampOf(payload);
    const bool follows_late = std::exchange(late_, effect::HasLateStamp(payload));
    if (!stamp || late_) return;
    const bool stands = std::exchange(stamp_ms_, stamp->wall_ms) == stamp->wall_ms;
    const int64_t now_ms = effect::SetbackOf(payload).value_or(stands ? clock_ms_ : stamp_ms_);
    if (clock_ms_ < time_ms_ && time_ms_ <= now_ms) {
      const bool shows = now_ms - clock_ms_ <= kLongestStepMs;
      if (shown_.empty()) {
        in_doubt_ |= unproved_jump_ms_.has_value();
        if (!shows) unproved_jump_ms_ = entry.term == term_ ? now_ms - clock_ms_ : kOutage;
      }
      if (!shows && skipped_.empty()) skipped_to_ms_ = now_ms;
      (shows ? shown_ : skipped_).push_back(entry.position - 1);
      in_doubt_ |= follows_late;
    }
    if (unproved_jump_ms_ && std::abs(clock_ms_ - now_ms - *unproved_jump_ms_) <= kTwoTicksMs)
      unproved_jump_ms_.reset();
    reentered_ |= now_ms < skipped_to_ms_;
    clock_ms_ = now_ms;
    term_ = entry.term;
  }

  // A time that the clock jumped over, and also showed, was when it showed it.
  Position Only() const {
    const std::vector<Position>& places = shown_.empty() ? skipped_ : shown_;
    if (shown_.empty() && clock_ms_ < time_ms_) {
      Fail(Code::kInvalidOptions,
           "{} is out of range: the set's clocks went back, and had come to {}",
           FormatInstant(time_ms_), FormatInstant(clock_ms_));
    }
    if (places.size() != 1 || in_doubt_ || (shown_.empty() && reentered_)) FailUnknown();
    return places.front();
  }

  bool was_shown() const { return !shown_.empty(); }

  [[noreturn]] void FailUnknown() const {
    Fail(
        Code::kInvalidOptions,
        "the archive cannot tell when {} was, since the set's clocks went back past it. Try a time "
        "from before they were wrong, or after {}",
        FormatInstant(time_ms_), FormatInstant(stamp_ms_));
  }

 private:
  const int64_t time_ms_;
  Position last_;
  int64_t clock_ms_;
  int64_t stamp_ms_ = 0;
  Term term_ = 0;
  // A step over the time was an outage, unless one leader made it and a setback of its size
  // followed.
  std::optional<int64_t> unproved_jump_ms_;
  int64_t skipped_to_ms_ = 0;
  bool reentered_ = false;  // The clock went back into that step, which may thus have been a jump.
  bool late_ = false;
  bool in_doubt_ = false;
  std::vector<Position> shown_, skipped_;
};

}  // namespace

std::optional<Position> LastBeforeSetbackTime(const Folder& folder, const Contents& contents,
                                              const Base& base, int64_t time_ms) {
  const std::vector<const Slice*> log = contents.LogAfter(base.point);
  const int64_t passed_ms = contents.LogAfter(base.point, time_ms).back()->time_ms;
  std::optional<int64_t> stood_ms;  // The stamps' time in the last setback past `passed_ms`.
  // Release 0.6.0 noted no setbacks. One shows as a stamp that stands through three slices.
  std::map<int64_t, int> unexplained;
  std::set<int64_t> explained;
  for (size_t i = 1; i < log.size(); ++i) {
    const int64_t stamp_ms = log[i]->time_ms;
    if (stamp_ms < time_ms || stamp_ms != log[i - 1]->time_ms || stamp_ms == stood_ms) continue;
    bool has_exact_stamp = false;
    for (const raft::Entry& entry : folder.ReadSlice(*log[i])) {
      if (entry.kind != raft::EntryKind::kData) continue;
      has_exact_stamp |= !effect::HasLateStamp(entry.payload.bytes());
      const std::optional<int64_t> setback = effect::SetbackOf(entry.payload.bytes());
      if (setback) explained.insert(stamp_ms);
      if (setback && *setback < passed_ms) stood_ms = stamp_ms;
    }
    if (has_exact_stamp && !explained.contains(stamp_ms)) ++unexplained[stamp_ms];
  }
  std::erase_if(unexplained, [](const auto& each) { return each.second < 2; });
  if (!stood_ms && unexplained.empty()) return std::nullopt;

  Crossings crossings(base, time_ms);
  for (const Slice* slice : contents.LogAfter(base.point, stood_ms ? *stood_ms + 1 : time_ms)) {
    for (const raft::Entry& entry : folder.ReadSlice(*slice)) crossings.Add(entry);
  }
  if (!unexplained.empty() && !crossings.was_shown()) crossings.FailUnknown();
  return crossings.Only();
}

}  // namespace underway::archive
