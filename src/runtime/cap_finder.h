// Finds a cap on the disk, one way, that the machine does not state.
//
// A disk has no capacity in hand when a stall ends. So what it moves from the end of one stall to
// the end of a later one is its capacity, however it is capped. A noisy host stalls transfers too,
// but two things tell a cap from that: just under a cap the stalls end, and work that tries to go
// faster still moves the same. A cap is held on probation (probation.h), and forgotten as
// soon as either fails.
//
// Invariant: a cap is never measured while it holds work back, since work at a limit moves the same
// rate through any stall. No clock; not thread-safe.
#pragma once

#include <optional>

#include "base/types.h"
#include "runtime/probation.h"

namespace underway::runtime {

class CapFinder {
 public:
  struct Cap {
    DiskUse all;                               // In a second.
    DiskUse background;                        // Its part of that.
    double DiskUse::* unit = &DiskUse::bytes;  // In which the disk is taken to be capped.
    bool unit_is_known = false;                // Only a change in the size of transfers shows it.
  };

  // A background transfer has just ended, after a stall of this length, or none. They may overlap.
  void OnTransfer(Clock::time_point now, DiskUse use, Clock::duration stall);
  // Call it about ten times a second while there is work. `foreground` is what all else moves in a
  // second.
  void Observe(Seconds elapsed, DiskUse foreground);

  const Cap* cap() const { return cap_ && !lapsed_ ? &*cap_ : nullptr; }
  bool doubtful() const { return probation_.doubt() > 2; }
  // What work may move just now, as a multiple of what the cap leaves it.
  double pace() const;

 private:
  struct Span {
    Seconds length{};
    Seconds stalled{};
    DiskUse moved;  // By background work.
  };

  bool IsSteady(const Cap& cap) const;
  void Measure(const Span& span);
  void Enter(bool testing);

  std::optional<Cap> cap_;
  bool testing_ = false;
  bool lapsed_ = false;  // It is kept only to compare the next one with.
  Probation probation_;
  double stalls_at_cap_ = 0;  // The greatest share of the time that was measured with this cap.
  DiskUse foreground_;        // These three are in a second.
  DiskUse throughput_;
  DiskUse peak_;

  Clock::time_point measured_at_;
  Clock::time_point stalled_until_;
  Span interval_;             // From the end of a stall.
  Span tick_;                 // Since Observe.
  Span phase_;                // Of the lease or the test, without the times when there was no work.
  double stalls_lately_ = 0;  // The share of the time, in this lease.
  bool cured_ = false;
};

}  // namespace underway::runtime
