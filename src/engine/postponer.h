// Keeps RocksDB's own large compactions waiting while a job needs the disk. Thread-safe.
//
// A job's barriers can bring on a compaction that light traffic would not need for hours. It would
// take the job's share of the disk, and a migration would then drop its result.
//
// Invariant: nothing waits once traffic has filled a few memtables, so heavy writes are compacted
// as they would be without the job. Nor may anything wait while writes are slowed, since the job
// itself writes.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>

#include "base/types.h"

namespace underway::engine {

class Postponer {
 public:
  explicit Postponer(uint64_t flush_bytes) : flush_bytes_(flush_bytes) {}

  void BeginJob() {
    if (jobs_++ == 0) bytes_left_ = static_cast<int64_t>(kMemtables * flush_bytes_);
  }
  void EndJob() {
    ended_at_ = Clock::now();
    --jobs_;
  }
  Clock::time_point ended_at() const { return ended_at_; }  // Of the last job.
  bool has_jobs() const { return jobs_ > 0; }
  void Flushing(uint64_t bytes) { bytes_left_ -= static_cast<int64_t>(bytes); }

  // While one exists, nothing waits.
  class Waiver {
   public:
    explicit Waiver(Postponer& postponer) : count_(postponer.waivers_) { ++count_; }
    ~Waiver() { --count_; }
    Waiver(const Waiver&) = delete;
    Waiver& operator=(const Waiver&) = delete;

   private:
    std::atomic<int>& count_;
  };

  // On a compaction's thread, before it begins. One that is no larger than a flush never waits.
  void Delay(uint64_t compaction_bytes, const std::function<bool()>& urgent) {
    const auto waits = [&] { return jobs_ > 0 && waivers_ == 0 && bytes_left_ > 0 && !urgent(); };
    if (compaction_bytes <= flush_bytes_ || !waits()) return;
    ++waiting_;
    while (waits()) std::this_thread::sleep_for(kPollInterval);
    --waiting_;
  }
  int waiting() const { return waiting_; }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{20};
  static constexpr uint64_t kMemtables = 4;

  const uint64_t flush_bytes_;
  std::atomic<int> jobs_ = 0;
  std::atomic<Clock::time_point> ended_at_{Clock::time_point::min()};
  std::atomic<int> waivers_ = 0;
  std::atomic<int> waiting_ = 0;
  std::atomic<int64_t> bytes_left_ = 0;
};

}  // namespace underway::engine
