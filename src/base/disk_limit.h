// Learns how many bytes a second background work can move one way before the disk stalls, and
// spaces its transfers a little under that.
//
// A capped disk is fast until a tenth of a second's allowance is spent, and then serves nobody for
// the rest of it. So a stall's length says by how much the rate was too high. The limit stays under
// the *knee*, where stalls began, and now and then rises past it until the next, short stall.
// Disks also stall by accident. That lowers the limit for a moment, but not the knee.
//
// Invariant: there is no limit until the disk has stalled for long, and it is never zero.
// No I/O and no clock; not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace underway {

class DiskLimit {
 public:
  // All rates are in bytes a second.
  std::optional<double> rate() const { return rate_; }

  // Accounts for bytes that have gone to or from the disk. Returns when their mover may go on.
  Deadline Charge(Clock::time_point now, uint64_t bytes);
  // A transfer that ended `now` had to wait this long for the disk. Transfers may overlap.
  void Waited(Clock::time_point now, Clock::duration wait);
  // Begins with this guess at the knee, unless there is a limit.
  void Suspect(Clock::time_point now, double knee);

 private:
  // What happened in a hundredth of a second.
  struct Moment {
    int64_t number = 0;
    double bytes = 0;
    double stalled_seconds = 0;
  };
  // Stalls that came in quick succession.
  struct Streak {
    int stalls = 0;
    double seconds = 0;
    double knee = 0;  // The highest that any of them suggests.
    Clock::time_point counted_at;
  };
  // A spell of work, too long for a cap to let it pass as a burst.
  struct Trial {
    Clock::time_point began;
    double bytes = 0;
    double held_bytes = 0;  // Those that had to wait for the limit.
  };

  Moment& At(Clock::time_point now);
  Moment Recent(Clock::time_point now) const;
  void EndTrial(Clock::time_point now);
  void Stalled(Clock::time_point now, double seconds);
  void Cut(Clock::time_point now, double stalled_seconds);
  void ProbeAgain(double patience_seconds);
  void Grow(double seconds);
  double Goal() const;

  std::optional<double> rate_;
  double knee_ = 0;
  double proven_ = 0;            // The best trial since the disk was last saturated.
  double patience_seconds_ = 0;  // The work that it takes the limit to pass the knee.
  double probed_seconds_ = 0;    // Of that.
  double usual_wait_seconds_ = 0;
  std::array<Moment, 20> moments_;
  Streak streak_;
  Trial trial_;
  Clock::time_point stalled_at_;
  Clock::time_point paid_until_;
};

}  // namespace underway
