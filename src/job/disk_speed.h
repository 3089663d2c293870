// What a job's last round showed of the disk's speed, which sizes the next. One thread, but for
// Add.
//
// On a slow disk more workers only make more runs, each smaller, and large buffers would take
// longer to write than a crash may lose.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace underway::job {

class DiskSpeed {
 public:
  // One reads while the other writes.
  static constexpr size_t kLeastWorkers = 2;

  void BeginRound() {
    bytes_ = 0;
    began_ = Clock::now();
  }
  // The bytes that a worker has handled, before compression.
  void Add(uint64_t bytes) { bytes_ += bytes; }
  void EndRound() {
    const double seconds = std::chrono::duration<double>(Clock::now() - began_).count();
    const double busy = static_cast<double>(bytes_) / (seconds * kLeastBytesPerWorkerSecond + 1);
    workers_ = std::max(kLeastWorkers, static_cast<size_t>(busy));
  }
  // How many are worth having. None before the first round.
  std::optional<size_t> workers() const { return workers_; }

  // The bytes of entries that one worker of the scan can write in time. 0 before the first round.
  uint64_t spill_bytes = 0;

 private:
  // A twentieth or less of what one core does, so only a slow disk costs a job its workers.
  static constexpr double kLeastBytesPerWorkerSecond = 10 << 20;

  std::atomic<uint64_t> bytes_ = 0;
  Clock::time_point began_;
  std::optional<size_t> workers_;
};

}  // namespace underway::job
