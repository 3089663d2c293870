// What the kernel has counted for the thread that made it. A reading costs microseconds.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace underway {

class ThreadMeter {
 public:
  struct Gain {
    // Not running, nor waiting for a core, as background threads often do for long.
    Clock::duration asleep;
    uint64_t read_bytes;  // From the disk itself.
  };

  ThreadMeter();
  ~ThreadMeter();
  ThreadMeter(const ThreadMeter&) = delete;
  ThreadMeter& operator=(const ThreadMeter&) = delete;

  // What the calling thread has ever had read from the disk itself. Much cheaper than Read.
  static uint64_t DiskBytes();

  // Since the last call.
  Gain Read();
  Clock::time_point read_at() const { return read_at_; }

 private:
  Clock::duration Runnable() const;

  const int statistics_;
  Clock::time_point read_at_;
  Clock::duration awake_{};
  uint64_t blocks_ = 0;
  int64_t sleeps_ = 0;
};

}  // namespace underway
