// Holds all the threads of one job to its rate limit, and tells them when to stop. Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>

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

  // Between rounds, with CollectionView::writes_for_jobs.
  void NoteWrites(uint64_t writes, Clock::time_point now = Clock::now());
  // What an item counts for, in a phase whose work grows with writes. That is `whole`, unless
  // writes keep outrunning the limit, so that the job might never end. It then falls, at most to
  // `least`, until the job has worked off a multiple of those writes.
  double Weight(double whole, double least);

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
  std::optional<Clock::time_point> noted_at_;
  uint64_t writes_ = 0;  // By then.
  int outruns_ = 0;
  bool weighed_ = false;  // Since then.
  double owed_ = 0;       // Documents that may pass the limit.
  double discount_ = 1;   // Of the last Weight.
  // A pause, such as for a checkpoint, may be made up afterwards.
  runtime::TokenBucket bucket_{std::chrono::milliseconds(100)};
};

}  // namespace underway::job
