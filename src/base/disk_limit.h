// Learns the cap on a disk's bytes a second, one way, and spaces background transfers under it.
//
// A capped disk is fast until a tenth of a second's allowance is spent, and then serves nobody for
// the rest of it. So its stalls end on a beat, and the bytes between two of them are what the cap
// leaves. Stalls off the beat have other causes, which a limit would not cure. Now and then the
// limit rises until it meets the cap again, in case that has changed.
//
// Invariant: no cap is taken to be under a quarter of what the work has reached, and only stalls on
// the beat lower it or keep it for long. No I/O and no clock; not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace underway {

class DiskLimit {
 public:
  // A `hasty` one acts on the first long stall. That suits reads: they come steadily, so it has a
  // rate to go by, and a mistake costs little.
  explicit DiskLimit(bool hasty) : hasty_(hasty) {}

  // In bytes a second.
  std::optional<double> rate() const {
    return level_ == kNone ? std::nullopt : std::optional(Rate());
  }

  // Accounts for bytes that have gone to or from the disk. Returns when their mover may go on.
  Deadline Charge(Clock::time_point now, uint64_t bytes);
  // A transfer waited for the disk for this time. Transfers may overlap.
  void Waited(Clock::time_point from, Clock::time_point to);
  // Assumes the other direction's cap, until it has met its own.
  void Follow(const DiskLimit& other);

 private:
  // How well the cap is known.
  enum Level { kNone, kGuessed, kMet, kMetAgain };
  // The bytes of a hundredth of a second.
  struct Moment {
    int64_t number = 0;
    double bytes = 0;
  };
  // Stalls on the beat.
  struct Train {
    int stalls = 0;
    Clock::time_point began;  // When the first ended.
    Clock::time_point ended;
    double bytes = 0;            // Since it began.
    double stalled_seconds = 0;  // Likewise.
  };

  double Rate() const;
  double RecentRate(Clock::time_point now) const;
  void Judge(Clock::duration stall);
  void Starved();
  void Settle(Level level, double cap);

  const bool hasty_;
  Level level_ = kNone;
  bool own_ = false;  // Not assumed.
  double cap_ = 0;
  double lowered_from_ = 0;    // If the last change was a sharp fall.
  double probed_seconds_ = 0;  // Of work at the limit, since it was lowest.
  int retreats_ = 0;           // From single stalls, since the cap was last met.
  double peak_ = 0;            // Of the recent rate.
  Clock::time_point starved_at_;
  Deadline resumes_;  // After a spell without a limit.
  Deadline lapses_;
  Clock::time_point paid_until_;
  std::array<Moment, 20> moments_;
  Train train_;
  double accidents_ = 0;  // Stalls off the beat, in the last few seconds.
};

}  // namespace underway
