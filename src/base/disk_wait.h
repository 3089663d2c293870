// Tells how long this process has been waiting for a read of its disk. A read that hangs leaves no
// trace in the log, so consensus would not notice it otherwise. Thread-safe.
#pragma once

#include <atomic>

#include "base/types.h"

namespace underway {

// Lives for as long as one read does.
class DiskWait {
 public:
  DiskWait();
  ~DiskWait();
  DiskWait(const DiskWait&) = delete;
  DiskWait& operator=(const DiskWait&) = delete;

  // For this long, none of the oldest unfinished reads has ended. So a queue that moves is no hang,
  // and later reads hide none. It counts from a call of this function, so call it regularly.
  static Clock::duration Longest(Clock::time_point now);

 private:
  std::atomic<int>& generation_;
};

}  // namespace underway
