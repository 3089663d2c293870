#include "replica/clock_rounds.h"

#include <algorithm>

#include "base/check.h"

namespace underway::replica {
namespace {

// With so many open, requests gather until one ends or the next tick comes.
constexpr size_t kRoundsAtOnce = 2;
constexpr uint64_t kRepeatTicks = 2;

}  // namespace

uint64_t ClockRounds::Request() {
  wanted_ = true;
  return open_ticket_;
}

std::optional<uint64_t> ClockRounds::TakeQuestion() {
  if (wanted_ && (rounds_.size() < kRoundsAtOnce || rounds_.back().asked_at < ticks_)) {
    wanted_ = false;
    rounds_.push_back({.ticket = open_ticket_++, .asked_at = ticks_});
  } else if (rounds_.empty() || ticks_ < last_asked_at_ + kRepeatTicks) {
    return std::nullopt;
  }
  last_asked_at_ = ticks_;
  return id_base_ + rounds_.back().ticket;
}

// The reading was taken after its own round began, and so after every earlier one did.
void ClockRounds::OnAnswer(const MemberId& from, uint64_t id, int64_t wall_ms) {
  OnHeard(from);
  const uint64_t ticket = id - id_base_;
  if (ticket >= open_ticket_) return;
  for (Round& round : rounds_) {
    if (round.ticket <= ticket) round.readings[from] = wall_ms;
  }
}

void ClockRounds::Tick() { ++ticks_; }

std::optional<ClockRounds::Result> ClockRounds::TakeResult(LocalTime now) {
  if (rounds_.empty()) return std::nullopt;
  Round& round = rounds_.front();
  round.readings[self_] = now.wall_ms;
  std::vector<int64_t> readings;
  bool more_may_come = false;
  for (const MemberId& voter : voters_) {
    if (const auto found = round.readings.find(voter); found != round.readings.end()) {
      readings.push_back(found->second);
    } else {
      more_may_come |= ticks_ < heard_at_[voter] + kPatienceTicks;
    }
  }
  const size_t majority = voters_.size() / 2 + 1;
  if (readings.size() < majority) {
    if (ticks_ < round.asked_at + give_up_ticks_) return std::nullopt;
    return Close(std::nullopt);
  }
  std::ranges::sort(readings);
  const int64_t reached_ms = readings[readings.size() - majority];
  const int64_t latest_ms = readings[majority - 1];
  CHECK(reached_ms <= latest_ms);
  if (latest_ms - reached_ms > kClockToleranceMs && more_may_come) {
    round.disagrees_since = round.disagrees_since.value_or(ticks_);
    if (ticks_ < *round.disagrees_since + kPatienceTicks) return std::nullopt;
  }
  return Close(SetTime{reached_ms, latest_ms, now});
}

ClockRounds::Result ClockRounds::Close(std::optional<SetTime> time) {
  const Result result{rounds_.front().ticket, time};
  rounds_.pop_front();
  return result;
}

}  // namespace underway::replica
