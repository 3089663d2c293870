// What a job's last rounds showed of the disk's speed, which sizes the next. One thread, but for
// Add.
//
// On a slow disk more workers only make more runs, each smaller. Large buffers would take longer to
// write than a crash may lose, and many runs longer to open.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "base/types.h"
#include "sort/segment.h"

namespace underway::job {

class DiskSpeed {
 public:
  // One reads while the other writes.
  static constexpr size_t kLeastWorkers = 2;

  void BeginRound(Clock::time_point now = Clock::now()) {
    bytes_ = 0;
    began_ = now;
  }
  // The bytes that a worker has handled, before compression.
  void Add(uint64_t bytes) { bytes_ += bytes; }
  void EndRound(Clock::time_point now = Clock::now()) {
    const double seconds = std::chrono::duration<double>(now - began_).count();
    recent_bytes_ = kKeptPerRound * recent_bytes_ + static_cast<double>(bytes_);
    recent_seconds_ = kKeptPerRound * recent_seconds_ + seconds;
    if (recent_seconds_ >= kLeastSeconds) {
      best_pace_ = std::max(best_pace_, recent_bytes_ / recent_seconds_);
    }
    const double busy = static_cast<double>(bytes_) / (seconds * kLeastBytesPerWorkerSecond + 1);
    workers_ = std::max(kLeastWorkers, static_cast<size_t>(busy));
  }
  // How many are worth having. None before the first round.
  std::optional<size_t> workers() const { return workers_; }

  // The most runs that a merge should read on a slow disk. Each of its workers reads a block of
  // every run before it yields anything, and no checkpoint can save that work. It follows the
  // best pace so far, since a third pass is the last thing that a starved job needs.
  std::optional<size_t> most_runs() const {
    if (workers_ != kLeastWorkers || recent_seconds_ < kLeastSeconds) return std::nullopt;
    const double bytes = kOpeningSeconds * best_pace_;
    return std::max(kLeastRuns, static_cast<size_t>(bytes) / (kLeastWorkers * sort::kBlockBytes));
  }

  // The bytes of entries that one worker of the scan can write in time. 0 before the first round.
  uint64_t spill_bytes = 0;

 private:
  // A twentieth or less of what one core does, so only a slow disk costs a job its workers.
  static constexpr double kLeastBytesPerWorkerSecond = 10 << 20;
  // One round says little, since it may have gone on opening runs.
  static constexpr double kKeptPerRound = 0.95;
  static constexpr double kLeastSeconds = 10;
  static constexpr double kOpeningSeconds = 5;
  static constexpr size_t kLeastRuns = 32;  // With fewer, each entry is rewritten too often.

  std::atomic<uint64_t> bytes_ = 0;
  Clock::time_point began_;
  std::optional<size_t> workers_;
  double recent_bytes_ = 0;
  double recent_seconds_ = 0;
  double best_pace_ = 0;  // In bytes a second.
};

}  // namespace underway::job
