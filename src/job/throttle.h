// Holds all the threads of one job to its rate limit, and tells them when to stop. Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "base/types.h"
#include "runtime/token_bucket.h"

namespace underway::job {

class Throttle {
 public:
  // 0 is unlimited. It takes effect at once.
  void SetRate(int64_t docs_per_second);
  int64_t rate() const { return rate_.load(std::memory_order_relaxed); }

  // For good.
  void Interrupt();
  bool interrupted() const { return interrupted_.load(std::memory_order_relaxed); }

  // How many items, each worth `weight` documents, to do between calls to Pass.
  int64_t Stride(double weight, int64_t most) const;
  // Accounts for work just done, and waits until the rate allows more. Returns false if it was
  // interrupted or `deadline` came first; what remains of the wait falls to the next call.
  bool Pass(double documents, Deadline deadline);

 private:
  std::atomic<int64_t> rate_ = 0;
  std::atomic<bool> interrupted_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  // A pause, such as for a checkpoint, may be made up afterwards.
  runtime::TokenBucket bucket_{std::chrono::milliseconds(100)};
};

}  // namespace underway::job
