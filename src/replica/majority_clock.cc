#include "replica/majority_clock.h"

#include <algorithm>

namespace underway::replica {
namespace {

// A delayed message makes a clock look slow, so a lower reading counts only after this long.
constexpr int64_t kBestReadingMs = 2000;
// How far a clock is trusted to have gone since it was heard. Members are heard five times as
// often.
constexpr int64_t kCarryMs = 1000;
// No delay of a message explains it.
constexpr int64_t kFarBehindMs = 5000;

bool HasLeapt(LocalTime now, int64_t offset_ms) {
  return now.wall_ms - now.steady_ms > offset_ms + kClockToleranceMs;
}

}  // namespace

void MajorityClock::SetVoters(std::vector<MemberId> others) {
  others_ = std::move(others);
  Rank();
}

void MajorityClock::Hear(const MemberId& member, int64_t wall_ms, LocalTime now,
                         int64_t round_trip_ms) {
  const Reading reading{wall_ms - now.steady_ms, now.steady_ms};
  Reading& kept = readings_.try_emplace(member, reading).first->second;
  if (HasLeapt(now, own_)) leapt_at_ms_ = now.steady_ms;
  own_ = now.wall_ms - now.steady_ms;
  // After a leap, the earlier reading is what tells when a message was sent.
  const int64_t age_ms = now.steady_ms - std::max(kept.steady_ms, leapt_at_ms_.load());
  if (reading.offset_ms >= kept.offset_ms || age_ms >= kBestReadingMs) {
    if (reading.offset_ms < kept.offset_ms - kClockToleranceMs) {
      kept.fall = Fall{kept.fall ? kept.fall->from_offset_ms : kept.offset_ms, now.steady_ms};
    }
    kept.offset_ms = reading.offset_ms;
    kept.steady_ms = reading.steady_ms;
  }
  kept.last_wall_ms = wall_ms;
  kept.last_steady_ms = now.steady_ms;
  const bool fell = reading.offset_ms < kept.offset_ms - kClockToleranceMs;
  kept.doubted_until_ms = fell ? now.steady_ms - age_ms + kBestReadingMs + kCarryMs : -kNoBound;
  kept.round_trip_ms = round_trip_ms;
  if (kept.fall && now.steady_ms - kept.fall->steady_ms >= kCarryMs) kept.fall.reset();
  if (kept.fall) {
    kept.doubted_until_ms = std::max(kept.doubted_until_ms, now.steady_ms + 2 * kCarryMs);
  }
  UndoUnconfirmedFalls(now);
  Rank();
}

// Otherwise a dead member's last message would make its clock look slow for good.
void MajorityClock::UndoUnconfirmedFalls(LocalTime now) {
  for (auto& [member, reading] : readings_) {
    if (!reading.fall || now.steady_ms - reading.last_steady_ms <= kCarryMs) continue;
    reading.offset_ms = std::max(reading.offset_ms, reading.fall->from_offset_ms);
    reading.fall.reset();
  }
}

void MajorityClock::Rank() {
  std::vector<int64_t> offsets;
  std::vector<int64_t> before_falls;
  std::vector<int64_t> heard;
  std::vector<int64_t> heard_lately;
  std::vector<int64_t> sent_at;
  int64_t newest_ms = -kNoBound;
  for (const auto& [member, reading] : readings_) {
    newest_ms = std::max(newest_ms, reading.last_steady_ms);
  }
  bool has_fall = false;
  int64_t round_trip_ms = 0;
  int64_t doubted_until_ms = -kNoBound;
  for (const MemberId& voter : others_) {
    const auto found = readings_.find(voter);
    if (found == readings_.end()) continue;
    const Reading& reading = found->second;
    offsets.push_back(reading.offset_ms);
    before_falls.push_back(
        std::max(reading.offset_ms, reading.fall ? reading.fall->from_offset_ms : -kNoBound));
    doubted_until_ms = std::max(doubted_until_ms, reading.doubted_until_ms);
    heard.push_back(reading.last_wall_ms);
    sent_at.push_back(reading.last_wall_ms - reading.offset_ms);
    has_fall |= reading.fall.has_value();
    // A silent member's last round trip says nothing of the others' messages.
    if (newest_ms - reading.last_steady_ms > kBestReadingMs) continue;
    round_trip_ms = std::max(round_trip_ms, reading.round_trip_ms);
    heard_lately.push_back(reading.last_wall_ms);
  }
  has_fall_ = has_fall;
  longest_round_trip_ms_ = round_trip_ms;
  doubted_until_ms_ = doubted_until_ms;
  std::ranges::sort(offsets, std::greater());
  std::ranges::sort(before_falls, std::greater());
  std::ranges::sort(heard, std::greater());
  std::ranges::sort(heard_lately, std::greater());
  std::ranges::sort(sent_at, std::greater());
  const auto latest = [](const std::vector<int64_t>& all, size_t members, int64_t otherwise) {
    return members > 0 && members <= all.size() ? all[members - 1] : otherwise;
  };
  const size_t majority = (others_.size() + 1) / 2 + 1;
  const size_t backers = std::min(majority - 1, heard.size());
  // A member that has gone silent backs no time, if the others make a majority without it.
  ceiling_ms_ = latest(heard_lately, backers, latest(heard, backers, kNoBound)) + kCarryMs;
  backed_at_ms_ = latest(sent_at, backers, kNoBound);
  reached_by_others_ = latest(offsets, majority, -kNoBound);
  reached_with_own_ = latest(offsets, backers, kNoBound);
  earliest_median_ = latest(offsets, heard.size() / 2 + 1, -kNoBound);
  latest_median_ = latest(offsets, heard.size() / 2, kNoBound);
  latest_unfallen_ = latest(before_falls, heard.size() / 2, kNoBound);
  slowest_ = latest(offsets, offsets.size(), kNoBound);
  one_is_minority_ = others_.size() >= 2;
  known_ = backers + 1 == majority;
}

int64_t MajorityClock::Carried(LocalTime now, int64_t offset_ms) const {
  return std::min(now.steady_ms + offset_ms, ceiling_ms_.load());
}

int64_t MajorityClock::ReachedMillis(LocalTime now) const {
  return now.Bounded(Carried(now, reached_by_others_), Carried(now, reached_with_own_));
}

// Neither the others' silence nor their delayed messages may hold it back.
int64_t MajorityClock::NowMillis(LocalTime now) const {
  return now.Bounded(Carried(now, earliest_median_), now.steady_ms + latest_unfallen_);
}

int64_t MajorityClock::MedianMillis(LocalTime now) const {
  return now.Bounded(now.steady_ms + earliest_median_, now.steady_ms + latest_median_);
}

int64_t MajorityClock::StampMillis(int64_t last_ms, int64_t elapsed_ms, LocalTime now) const {
  const int64_t reached_ms = ReachedMillis(now);
  const int64_t slowest_ms = std::min(now.wall_ms, now.steady_ms + slowest_);
  if (!one_is_minority_ || slowest_ms > last_ms - kFarBehindMs) return reached_ms;
  return std::max(reached_ms, std::min(NowMillis(now), last_ms + 2 * elapsed_ms));
}

// The first readings may have waited in a queue.
bool MajorityClock::MayHaveThawed(LocalTime now) const {
  return (HasLeapt(now, own_) || backed_at_ms_ < leapt_at_ms_ + kClockToleranceMs) &&
         ReachedMillis(now) < now.wall_ms;
}

// Slow messages make the others' clocks look slow, by up to a round trip.
bool MajorityClock::MayBeLate(int64_t stamp_ms, LocalTime now) const {
  const bool delayed = stamp_ms < now.wall_ms &&
                       now.wall_ms - stamp_ms <= longest_round_trip_ms_ + kClockToleranceMs;
  const int64_t now_ms = NowMillis(now);
  // If a reading has fallen too low, the next clock above the median may have the true time.
  const int64_t next_ms = latest_median_;
  const bool behind =
      has_fall_ && next_ms != kNoBound && now.steady_ms + next_ms > now.wall_ms + kClockToleranceMs;
  const bool outdated = now.steady_ms < doubted_until_ms_ && (now_ms > now.wall_ms || behind);
  // The ceiling also holds `now_ms` back, if this member's own clock is slow.
  const int64_t likely_ms = std::max(now_ms, now.steady_ms + earliest_median_);
  const bool thawed = stamp_ms < now.wall_ms - kClockToleranceMs && MayHaveThawed(now);
  return !known_ || delayed || outdated || thawed || likely_ms > stamp_ms + kClockToleranceMs;
}

}  // namespace underway::replica
