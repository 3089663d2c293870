// Keeps background threads out of the way of requests on the same cores.
//
// A woken thread may wait out the running one's time slice, which is milliseconds whatever their
// priorities. So background work offers its core every few tens of microseconds.
#pragma once

#include <cstddef>

#include "base/types.h"

namespace underway {

// Cheap. Call it about every 30 microseconds of work, with no lock held. After giving way, the
// thread keeps the core for `keep` times as long as it waited, so saturated cores do not starve it.
void OfferCore(double keep = 0.2);

// While one exists, the thread that made it does background work at that pace.
class Pace {
 public:
  // The calling thread's, or null.
  static Pace* Current();

  Pace(const Pace&) = delete;
  Pace& operator=(const Pace&) = delete;

  // Sleeps as long as the work since the last call requires. Call it with no lock held.
  virtual void Rest() = 0;
  // The most to read or write between rests, and to have in flight.
  virtual size_t BurstBytes() const = 0;
  // Tells it how long one read or write took.
  virtual void Transferred(Clock::duration elapsed) = 0;

 protected:
  Pace();
  ~Pace();
};

inline constexpr size_t kMostBurstBytes = 512 << 10;

// That of the calling thread's pace, or else the most.
size_t BurstBytes();

}  // namespace underway
