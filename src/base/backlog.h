// Decides when a queue has outgrown what is draining it.
//
// Invariant: nothing is refused until the queue has stood for a whole second, so a burst is never
// refused. By then its rate is the capacity, and it is held to what that rate clears in the delay
// allowed. Refusals fall on the clients that have had the most, and end as soon as the queue is
// short. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "base/fair_shares.h"
#include "base/types.h"

namespace underway {

class Backlog {
 public:
  static constexpr std::chrono::seconds kStanding{1};

  // A queue of up to `harmless` is always admitted to, however slowly it drains.
  Backlog(size_t harmless, Clock::duration delay) : harmless_(harmless), delay_(delay) {}

  // Ask at each arrival. `drained` counts all that have ever left the queue.
  bool Admits(ClientId client, size_t length, uint64_t drained,
              Clock::time_point now = Clock::now());

 private:
  void Review(uint64_t drained, Clock::time_point now);

  const size_t harmless_;
  const Clock::duration delay_;
  std::atomic<size_t> limit_ = SIZE_MAX;
  std::atomic<Deadline> review_at_ = kNoDeadline;  // None while the queue is short.
  std::mutex mutex_;
  FairShares shares_;
  size_t full_at_ = SIZE_MAX;  // The least full length since it last drained. The reserve is above.
  uint64_t drained_before_ = 0;  // At the last review.
};

}  // namespace underway
