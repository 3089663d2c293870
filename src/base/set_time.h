// The time of day according to the set, which one member's wrong clock does not move. Thread-safe.
//
// Every date that a request stores or compares, and every expiry, comes from a SetTime, which is
// asked for afresh: see replica/clock_rounds.h. The estimate is for ages and records only.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace underway {

class Error;

// Within this of the set's time, a member's own clock is used, since it is read without delay. So
// the dates that one member gives keep their order.
inline constexpr int64_t kClockToleranceMs = 500;

// This member's two clocks at one moment.
struct LocalTime {
  static LocalTime Now();

  // The wall clock, or the nearer bound if it is farther than the tolerance from that.
  int64_t Bounded(int64_t least_ms, int64_t most_ms) const {
    if (wall_ms > most_ms + kClockToleranceMs) return most_ms;
    return wall_ms < least_ms - kClockToleranceMs ? least_ms : wall_ms;
  }

  int64_t wall_ms = 0;
  int64_t steady_ms = 0;
};

// What the voters' clocks showed after the time was asked for. It serves only the work that asked.
struct SetTime {
  // Of a member that asks nobody else.
  static SetTime Own(LocalTime now) { return {now.wall_ms, now.wall_ms, now}; }

  int64_t Date() const { return DateAt(answered); }
  // The date for work that still goes on at `now`.
  int64_t DateAt(LocalTime now) const {
    const int64_t carried_ms = latest_ms + (now.steady_ms - answered.steady_ms);
    return now.Bounded(carried_ms, carried_ms);
  }

  // A majority's clocks had reached this. Nothing if an upgrade keeps them from saying so.
  std::optional<int64_t> reached_ms;
  int64_t latest_ms = 0;  // A majority's clocks were no later than this.
  LocalTime answered;
};

// Gets nothing if no majority answered. It may run at once, and must not block.
using TimeDone = std::function<void(std::optional<SetTime>)>;

// The retryable error for that case.
Error NoTimeError();

struct SetClock {
  std::function<int64_t()> estimate;
  std::function<void(TimeDone)> ask;
};

// Null outside a member, where the machine's clock is the set's.
const SetClock* CurrentSetClock();
// `clock` must outlive every thread that asks for the time.
void UseSetClock(const SetClock* clock);

// The estimate. It costs no message, and can be wrong for a moment after a freeze.
int64_t SetMillis();

// The date of the current Operation, which is $$NOW, and that date as it has gone on since. Both
// throw as Operation::Time does. Without an Operation, text is only being checked, and they give
// the estimate.
int64_t RequestMillis();
int64_t CurrentMillis();

}  // namespace underway
