// The time according to the voters' clocks, so that one wrong clock harms nothing. No I/O.
//
// Another member's clock is followed by this member's steady clock from when it was last heard. So
// it is never overestimated, and a jump of this member's wall clock does not move it.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/types.h"

namespace underway::replica {

// This member's two clocks at one moment.
struct LocalTime {
  static LocalTime Now();

  int64_t wall_ms = 0;
  int64_t steady_ms = 0;
};

class MajorityClock {
 public:
  // Within this of the others, this member's own clock is used, since it is read without delay.
  static constexpr int64_t kToleranceMs = 500;

  // These two belong to one thread. `others` are the voters besides this member.
  void SetVoters(std::vector<MemberId> others);
  void Hear(const MemberId& member, int64_t wall_ms, LocalTime now = LocalTime::Now());

  // The rest are for any thread.

  // Whether a majority's clocks have been heard since this member started.
  bool known() const { return known_; }
  // A time that a majority's clocks have reached, or all that were heard if those are fewer. Use it
  // for what cannot be undone.
  int64_t ReachedMillis(LocalTime now = LocalTime::Now()) const;
  // The best guess: this member's clock, unless a majority are ahead of it or are behind it.
  int64_t NowMillis(LocalTime now = LocalTime::Now()) const;

 private:
  static constexpr int64_t kNoBound = INT64_MAX / 2;

  struct Reading {
    int64_t offset_ms = 0;  // Of the member's wall clock, from this member's steady clock.
    int64_t steady_ms = 0;  // When it was taken.
  };

  void Rank();

  std::vector<MemberId> others_;
  std::map<MemberId, Reading> readings_;
  std::atomic<bool> known_ = false;
  // Offsets, as in a Reading.
  std::atomic<int64_t> least_ = -kNoBound;   // A majority are here or later, without this member.
  std::atomic<int64_t> reached_ = kNoBound;  // Likewise with it.
  std::atomic<int64_t> most_ = kNoBound;     // A majority are here or earlier, without it.
};

}  // namespace underway::replica
