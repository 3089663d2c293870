// Estimates the set's time from the clocks that members gossip, so that one wrong clock moves no
// stamp of the log. No I/O. A stamp cannot wait for a round, but it can be marked as late. Dates
// and expiry cannot be taken back, so they never go by this: see clock_rounds.h.
//
// Another member's clock is followed by this member's steady clock from when it was last heard. So
// a jump of this member's wall clock does not move it. The steady clock can jump too, as when a
// virtual machine moves, so a time counts as reached only if it is close to one that was heard.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "base/set_time.h"
#include "base/types.h"

namespace underway::replica {

class MajorityClock {
 public:
  // These two belong to one thread. `others` are the voters besides this member.
  void SetVoters(std::vector<MemberId> others);
  void Hear(const MemberId& member, int64_t wall_ms, LocalTime now = LocalTime::Now(),
            int64_t round_trip_ms = 0);

  // The rest are for any thread.

  // Whether a majority's clocks have been heard since this member started.
  bool known() const { return known_; }
  // A time that a majority's clocks have reached, or all that were heard if those are fewer.
  int64_t ReachedMillis(LocalTime now = LocalTime::Now()) const;
  // The best guess: the median of this member's clock and those that it has heard. In a tie it is
  // the later one, so that a stamp which may be too early is marked.
  int64_t NowMillis(LocalTime now = LocalTime::Now()) const;
  // Likewise, but it never stands still while the others are silent, so it may be too late.
  int64_t MedianMillis(LocalTime now = LocalTime::Now()) const;
  // The time for the stamp that comes `elapsed_ms` after `last_ms`. That is ReachedMillis, unless a
  // clock is far behind that stamp, and so is wrong. Then it moves toward NowMillis, at no more
  // than twice the steady clock's pace, since that time may be wrong too.
  int64_t StampMillis(int64_t last_ms, int64_t elapsed_ms, LocalTime now) const;
  // Whether that stamp may be earlier than the true time, even if all clocks are right,
  // or the time comes from readings that may be out of date.
  bool MayBeLate(int64_t stamp_ms, LocalTime now) const;

 private:
  static constexpr int64_t kNoBound = INT64_MAX / 2;

  // A far lower reading that is in use, though it may only have waited in a queue.
  struct Fall {
    int64_t from_offset_ms = 0;
    int64_t steady_ms = 0;
  };

  struct Reading {
    int64_t offset_ms = 0;     // Of the member's wall clock, from this member's steady clock.
    int64_t steady_ms = 0;     // When it was taken.
    int64_t last_wall_ms = 0;  // What the member said last, which may be a later reading.
    int64_t last_steady_ms = 0;
    int64_t round_trip_ms = 0;
    // If that was far lower, it was delayed or the clock has gone back. This steady time tells.
    int64_t doubted_until_ms = -kNoBound;
    std::optional<Fall> fall;  // Until a later message confirms it.
  };

  void UndoUnconfirmedFalls(LocalTime now);
  void Rank();
  // Whether this member's clock has just leapt past the others'. All machines may have been frozen,
  // with their steady clocks, and only later readings tell that from one wrong clock.
  bool MayHaveThawed(LocalTime now) const;
  int64_t Carried(LocalTime now, int64_t offset_ms) const;

  std::vector<MemberId> others_;
  std::map<MemberId, Reading> readings_;
  std::atomic<bool> known_ = false;
  std::atomic<int64_t> doubted_until_ms_ = -kNoBound;
  std::atomic<bool> has_fall_ = false;
  std::atomic<bool> one_is_minority_ = false;
  std::atomic<int64_t> ceiling_ms_ = kNoBound;  // No later time counts as reached.
  std::atomic<int64_t> longest_round_trip_ms_ = 0;
  // Offsets, as in a Reading.
  std::atomic<int64_t> reached_by_others_ = -kNoBound;  // By a majority without this member.
  std::atomic<int64_t> reached_with_own_ = kNoBound;    // By enough to make a majority with it.
  std::atomic<int64_t> earliest_median_ = -kNoBound;    // Between these, its own is the median.
  std::atomic<int64_t> latest_median_ = kNoBound;
  std::atomic<int64_t> latest_unfallen_ = kNoBound;  // The same, without unconfirmed falls.
  std::atomic<int64_t> slowest_ = kNoBound;
  std::atomic<int64_t> own_ = kNoBound;  // When it last heard a member.
  // Steady times.
  std::atomic<int64_t> leapt_at_ms_ = -kNoBound;  // When its own clock was found to have leapt.
  std::atomic<int64_t> backed_at_ms_ = kNoBound;  // Enough for a majority have spoken since.
};

}  // namespace underway::replica
