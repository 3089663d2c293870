// Keeps background threads out of the way of requests on the same cores.
//
// A woken thread may wait out the running one's time slice, which is milliseconds whatever their
// priorities. So background work offers its core every tenth of a millisecond.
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

  // Somebody waits for this work, and it writes little beside what it reads.
  virtual bool urgent() const = 0;
  // Sleeps as long as the work since the last call requires. Call it with no lock held.
  virtual void Rest() = 0;
  // The most to read or write between rests, and to have in flight.
  virtual size_t BurstBytes() const = 0;
  // Tells it how long one read or write waited for the disk.
  virtual void Transferred(Clock::duration wait) = 0;
  // Sleeps for the disk's sake, unless the work cannot wait. That time is not work.
  virtual void SleepUntil(Deadline until) = 0;

 protected:
  Pace();
  ~Pace();
};

// While one exists the calling thread has no pace, so it may hold what requests need.
class Unpaced {
 public:
  Unpaced();
  ~Unpaced();
  Unpaced(const Unpaced&) = delete;
  Unpaced& operator=(const Unpaced&) = delete;

 private:
  Pace* const pace_;
};

inline constexpr size_t kLeastBurstBytes = 32 << 10;
inline constexpr size_t kMostBurstBytes = 512 << 10;

// That of the calling thread's pace, or else the most. Less on a slow disk.
size_t BurstBytes();

}  // namespace underway
