#include "replica/majority_clock.h"

#include <algorithm>

namespace underway::replica {
namespace {

// A delayed message makes a clock look slow, so a lower reading counts only after this long.
constexpr int64_t kBestReadingMs = 2000;

int64_t Bounded(LocalTime now, int64_t least_offset, int64_t most_offset) {
  const int64_t least = now.steady_ms + least_offset;
  const int64_t most = now.steady_ms + most_offset;
  if (now.wall_ms > most + MajorityClock::kToleranceMs) return most;
  return now.wall_ms < least - MajorityClock::kToleranceMs ? least : now.wall_ms;
}

}  // namespace

LocalTime LocalTime::Now() {
  return {WallMillis(), Clock::now().time_since_epoch() / std::chrono::milliseconds(1)};
}

void MajorityClock::SetVoters(std::vector<MemberId> others) {
  others_ = std::move(others);
  Rank();
}

void MajorityClock::Hear(const MemberId& member, int64_t wall_ms, LocalTime now) {
  const Reading reading{wall_ms - now.steady_ms, now.steady_ms};
  Reading& kept = readings_.try_emplace(member, reading).first->second;
  if (reading.offset_ms >= kept.offset_ms || now.steady_ms - kept.steady_ms >= kBestReadingMs) {
    kept = reading;
  }
  Rank();
}

void MajorityClock::Rank() {
  std::vector<int64_t> offsets;
  for (const MemberId& voter : others_) {
    if (const auto found = readings_.find(voter); found != readings_.end()) {
      offsets.push_back(found->second.offset_ms);
    }
  }
  std::ranges::sort(offsets, std::greater());
  const size_t majority = (others_.size() + 1) / 2 + 1;
  const size_t backers = std::min(majority - 1, offsets.size());
  const bool can_outvote = offsets.size() >= majority;
  reached_ = backers > 0 ? offsets[backers - 1] : kNoBound;
  least_ = can_outvote ? offsets[majority - 1] : -kNoBound;
  most_ = can_outvote ? offsets[offsets.size() - majority] : kNoBound;
  known_ = backers + 1 == majority;
}

int64_t MajorityClock::ReachedMillis(LocalTime now) const { return Bounded(now, least_, reached_); }

int64_t MajorityClock::NowMillis(LocalTime now) const { return Bounded(now, least_, most_); }

}  // namespace underway::replica
