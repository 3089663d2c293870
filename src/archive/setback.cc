#include "archive/setback.h"

#include <ranges>

#include "archive/instant.h"
#include "base/logging.h"

namespace underway::archive {
namespace {

constexpr int64_t kOutage = INT64_MAX / 2;  // No setback has this size.
constexpr int64_t kSkewMs = 500;            // Between right clocks, as at a change of leader.
// A leader takes this long to believe that the other members' clocks have gone back.
constexpr int64_t kLateAfterSetbackMs = 3000;
constexpr int64_t kLongestOutageMs = int64_t{365} * 86'400'000;
// A setback that ends this long after a time is not examined for it.
constexpr int64_t kLookAheadMs = 3'600'000;

[[noreturn]] void FailForSetback(int64_t time_ms, int64_t until_ms) {
  Fail(Code::kInvalidOptions,
       "the archive cannot tell when {} was, since the set's clocks went back past it. Try a time "
       "from before they were wrong, or after {}",
       FormatInstant(time_ms), FormatInstant(until_ms));
}

// A clock that has gone back, and then leaps over the stamps that stood, may have been slow. A time
// in that leap may then lie anywhere since it went back.
bool LeapsFromSetback(int64_t clock_ms, int64_t stood_ms, int64_t next_ms) {
  return clock_ms < stood_ms - 2 * kSkewMs && next_ms - clock_ms > kTwoTicksMs;
}

// The places where the set's clock passed one time. Any stretch of the log may be the one whose
// clock was right, so a place is certain only if no other stretch or outage can hold that time.
class Crossings {
 public:
  Crossings(const Base& base, int64_t time_ms, bool may_be_in_freeze)
      : time_ms_(time_ms),
        may_be_in_freeze_(may_be_in_freeze),
        last_(base.point.position),
        clock_ms_(base.time_ms),
        latest_ms_(base.time_ms) {}

  void Add(const ClockReading& reading) {
    if (reading.position <= last_) return;  // Slices overlap.
    last_ = reading.position;
    const bool follows_late = std::exchange(late_, reading.late);
    if (reading.setback_ms || !late_) unconfirmed_ms_ = late_ ? reading.setback_ms : std::nullopt;
    const int64_t before_ms = std::exchange(latest_ms_, std::max(latest_ms_, reading.stamp_ms));
    if (late_) {
      // Late stamps go on while a leader hears of a setback, so the time may have been here.
      in_doubt_ |= before_ms < time_ms_ && time_ms_ <= latest_ms_ &&
                   latest_ms_ - before_ms <= kLongestStepMs;
      return;
    }
    const int64_t stood_ms = std::exchange(stamp_ms_, reading.stamp_ms);
    const int64_t now_ms =
        reading.setback_ms.value_or(stood_ms == stamp_ms_ ? clock_ms_ : stamp_ms_);
    const Step step{
        .ms = now_ms - clock_ms_,
        .follows_late = follows_late,
        .may_be_outage = follows_late || reading.term != term_,
        .ends_setback =
            now_ms >= stood_ms - kTwoTicksMs && now_ms - clock_ms_ <= setback_ms_ + kTwoTicksMs,
        .leaps_from_setback = now_ms > stood_ms && LeapsFromSetback(clock_ms_, stood_ms, now_ms)};
    if (clock_ms_ < time_ms_ && time_ms_ <= now_ms) Cross(step);
    if (step.ms < -kSkewMs) GoBack(step);
    if (step.ms > kLongestStepMs) {
      leap_ms_ = step.ms;
      jumped_ |= !step.may_be_outage;
      leapt_since_shown_ = !shown_.empty();
    }
    reentered_ |= now_ms < skipped_to_ms_;
    clock_ms_ = now_ms;
    term_ = reading.term;
  }

  // A time that the clock jumped over, and also showed, was when it showed it.
  Position Only() const {
    if (clock_ms_ < time_ms_) {
      Fail(Code::kInvalidOptions,
           "{} is out of range: the set's clocks went back, and had come to {}. If they were right "
           "before, restore from a copy of the archive without the slices whose names begin with "
           "{:011x}",
           FormatInstant(time_ms_), FormatInstant(clock_ms_), stamp_ms_);
    }
    if (unconfirmed_ms_ && time_ms_ > *unconfirmed_ms_ - kTwoTicksMs) FailUnknown();
    const std::vector<Position>& places = shown_.empty() ? skipped_ : shown_;
    if (places.size() != 1 || in_doubt_ || (shown_.empty() && reentered_)) FailUnknown();
    return places.front();
  }

  // Whether the clock showed the time, and had not jumped ahead before.
  bool was_plainly_shown() const { return !shown_.empty() && !shown_after_jump_; }

  [[noreturn]] void FailUnknown() const { FailForSetback(time_ms_, stamp_ms_); }

 private:
  // Of the clock, from one entry with an exact time to the next.
  struct Step {
    int64_t ms = 0;
    bool follows_late = false;
    bool may_be_outage = false;  // Otherwise at most kLongestStepMs have really passed.
    bool ends_setback = false;   // And goes no further.
    bool leaps_from_setback = false;
  };

  void Cross(const Step& step) {
    const bool shows = step.ms <= kLongestStepMs;
    if (shown_.empty()) {
      in_doubt_ |= unproved_jump_ms_.has_value() || step.follows_late || step.leaps_from_setback;
      if (!shows) unproved_jump_ms_ = step.may_be_outage || may_be_in_freeze_ ? kOutage : step.ms;
      if (!shows && skipped_.empty()) skipped_to_ms_ = clock_ms_ + step.ms;
      shown_after_jump_ = jumped_;
    } else if (step.ms < kLongestOutageMs) {
      in_doubt_ |= step.may_be_outage || !step.ends_setback;
    }
    (shows ? shown_ : skipped_).push_back(last_ - 1);
  }

  void GoBack(const Step& step) {
    setback_ms_ = -step.ms;
    // The time that passed under late stamps makes a setback look smaller.
    const int64_t late_ms = step.follows_late ? std::min(kLateAfterSetbackMs, setback_ms_ / 10) : 0;
    if (unproved_jump_ms_ && setback_ms_ <= *unproved_jump_ms_ + kTwoTicksMs &&
        *unproved_jump_ms_ <= setback_ms_ + late_ms + kTwoTicksMs) {
      unproved_jump_ms_.reset();
    }
    // The clock may have been ahead, and the time have really come between these two entries.
    const int64_t outage_ms = step.may_be_outage ? leap_ms_ + step.ms : 0;
    const int64_t since_ms = clock_ms_ + step.ms - time_ms_;
    in_doubt_ |=
        !leapt_since_shown_ && since_ms >= 0 && since_ms <= std::max(outage_ms, kLongestStepMs);
  }

  const int64_t time_ms_;
  const bool may_be_in_freeze_;
  Position last_;
  int64_t clock_ms_;
  int64_t latest_ms_;  // Of all stamps, also late ones.
  int64_t stamp_ms_ = 0;
  Term term_ = 0;
  // A step over the time was an outage, unless one leader made it with no pause, and a setback of
  // its size followed.
  std::optional<int64_t> unproved_jump_ms_;
  int64_t skipped_to_ms_ = 0;
  bool reentered_ = false;  // The clock went back into that step, which may thus have been a jump.
  int64_t leap_ms_ = 0;     // The last long step ahead.
  int64_t setback_ms_ = 0;  // The size of the last.
  bool leapt_since_shown_ = false;
  bool jumped_ = false, shown_after_jump_ = false;
  bool late_ = false;
  // Where late entries at the log's end say that the clock has gone back to. It may be further.
  std::optional<int64_t> unconfirmed_ms_;
  bool in_doubt_ = false;
  std::vector<Position> shown_, skipped_;
};

int64_t TimeBefore(const Base& base, SliceSpan log, size_t i) {
  return i == 0 ? base.time_ms : log[i - 1]->time_ms;
}

// The exact stamps on both sides of a time.
struct Passage {
  std::optional<ClockReading> before, after;
};

// `log` ends with the slice that reaches the time.
Passage PassageOf(SliceSpan log, const ReadClock& read, int64_t time_ms) {
  Passage passage;
  for (const Slice* slice : log | std::views::reverse) {
    for (const ClockReading& reading : read(*slice) | std::views::reverse) {
      if (reading.late) continue;
      (reading.stamp_ms < time_ms ? passage.before : passage.after) = reading;
      if (passage.before) return passage;
    }
  }
  return passage;
}

void RequireNoLeapFromSetback(const Passage& passage, int64_t time_ms) {
  const auto& [before, after] = passage;
  if (before && after && LeapsFromSetback(before->clock_ms(), before->stamp_ms, after->stamp_ms)) {
    FailForSetback(time_ms, after->stamp_ms);
  }
}

// Damage to a later slice costs no earlier time, unless its name says that the stamps stood there.
std::span<const ClockReading> ReadAhead(const ReadClock& read, const Slice& slice,
                                        bool stands) try {
  return read(slice);
} catch (const Error& error) {
  if (stands) throw;
  LogWarning("{}, so it is not searched for a setback", error.what());
  return {};
}

bool IsNoted(const std::vector<Doubt>& notes, int64_t time_ms, Doubt::Kind kind) {
  return std::ranges::any_of(notes, [&](const Doubt& note) {
    return note.kind == kind && note.times.earliest_ms <= time_ms &&
           time_ms <= note.times.latest_ms;
  });
}

}  // namespace

bool MayBeIrregular(const Base& base, SliceSpan log, size_t i) {
  const auto step_ms = [&](size_t j) { return log[j]->time_ms - TimeBefore(base, log, j); };
  return step_ms(i) <= 0 || step_ms(i) > kTwoTicksMs || (i > 0 && step_ms(i - 1) <= 0);
}

SliceSpan LogUntil(SliceSpan log, int64_t time_ms) {
  const auto last =
      std::ranges::find_if(log, [&](const Slice* slice) { return slice->time_ms >= time_ms; });
  return {log.begin(), last == log.end() ? last : last + 1};
}

std::optional<Position> LastBeforeSetbackTime(const Folder& folder, const Contents& contents,
                                              const Base& base, int64_t time_ms) {
  std::vector<ClockReading> readings;
  const ReadClock read = [&](const Slice& slice) {
    return std::span(readings = ReadingsOf(folder.ReadSlice(slice)));
  };
  return LastBeforeSetbackTime(folder.Doubts(), base, contents.LogAfter(base.point), read, time_ms);
}

std::optional<Position> LastBeforeSetbackTime(const std::vector<Doubt>& notes, const Base& base,
                                              SliceSpan log, const ReadClock& read,
                                              int64_t time_ms) {
  if (IsNoted(notes, time_ms, Doubt::kPassedTwice)) {
    Fail(Code::kInvalidOptions,
         "the archive cannot tell when {} was, since the set's clocks went back past it during an "
         "outage. Try a time from before they were wrong, or after the outage",
         FormatInstant(time_ms));
  }
  const SliceSpan until_time = LogUntil(log, time_ms);
  const Passage passage = PassageOf(until_time, read, time_ms);
  RequireNoLeapFromSetback(passage, time_ms);
  const size_t reaching = until_time.size() - 1;
  int64_t passed_ms = log[reaching]->time_ms;
  if (passage.after && passed_ms - TimeBefore(base, log, reaching) > kTwoTicksMs) {
    passed_ms = passage.after->stamp_ms;
  }
  std::optional<int64_t>
      stood_ms;  // The stamps' time in the last setback past or near `passed_ms`.
  // Release 0.6.0 noted no setbacks. One shows as a stamp that stands through three slices.
  std::map<int64_t, int> unexplained;
  std::set<int64_t> explained;
  for (size_t i = reaching; i < log.size(); ++i) {
    if (log[i]->time_ms == stood_ms || !MayBeIrregular(base, log, i)) continue;
    int64_t stamp_ms = TimeBefore(base, log, i);  // The last that was exact.
    const bool stands = i > 0 && stamp_ms == log[i]->time_ms;
    bool has_exact_stamp = false;
    for (const ClockReading& reading : ReadAhead(read, *log[i], stands)) {
      has_exact_stamp |= !reading.late;
      if (!reading.late) stamp_ms = reading.stamp_ms;
      const std::optional<int64_t> setback = reading.setback_ms;
      if (!setback || stamp_ms < time_ms) continue;
      explained.insert(stamp_ms);
      const bool may_hide_it = *setback < stamp_ms - kSkewMs && *setback < passed_ms + kLookAheadMs;
      if (*setback < passed_ms || may_hide_it) stood_ms = stamp_ms;
    }
    if (stands && has_exact_stamp && !explained.contains(stamp_ms)) ++unexplained[stamp_ms];
  }
  std::erase_if(unexplained, [](const auto& each) { return each.second < 2; });
  if (!stood_ms && unexplained.empty()) return std::nullopt;

  Crossings crossings(base, time_ms, IsNoted(notes, time_ms, Doubt::kFreeze));
  for (const Slice* slice : LogUntil(log, stood_ms ? *stood_ms + 1 : time_ms)) {
    for (const ClockReading& reading : read(*slice)) crossings.Add(reading);
  }
  if (!unexplained.empty() && !crossings.was_plainly_shown()) crossings.FailUnknown();
  return crossings.Only();
}

std::vector<Range> RangesSoFar(const Folder& folder, const Contents& contents) {
  std::vector<Range> ranges = contents.Ranges();
  if (ranges.empty()) return ranges;
  const int64_t stamp_ms = ranges.back().latest_ms;
  const std::vector<const Base*> bases = contents.BasesFor(stamp_ms);
  if (bases.empty()) return ranges;
  const std::vector<const Slice*> log = contents.LogAfter(bases.front()->point);
  std::optional<int64_t> clock_ms;
  for (size_t i = log.size(); i > 0 && MayBeIrregular(*bases.front(), log, i - 1); --i) {
    const std::vector<ClockReading> readings = ReadingsOf(folder.ReadSlice(*log[i - 1]));
    for (const ClockReading& reading : readings) {
      if (reading.setback_ms && reading.stamp_ms >= stamp_ms) clock_ms = reading.setback_ms;
    }
    if (!readings.empty()) break;
  }
  if (!clock_ms) return ranges;
  std::erase_if(ranges, [&](const Range& range) { return range.earliest_ms > *clock_ms; });
  if (!ranges.empty()) ranges.back().latest_ms = std::min(ranges.back().latest_ms, *clock_ms);
  return ranges;
}

}  // namespace underway::archive
