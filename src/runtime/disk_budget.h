// Spaces background transfers, one way, under the rate at which the disk begins to queue.
//
// When requests queue for the disk and background transfers stall too, what those transfers moved
// is what requests leave of the disk's capacity, however the disk is capped. The limit is set just
// under that. It then rises, ever faster, until the disk queues again or the limit is lifted. Each
// time that the same capacity is found, it rises more slowly.
//
// Invariant: the limit stays above a quarter of what the work has lately reached, since others may
// fill the disk however little this work does. No clock; not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

// The most that background work moves at a time. A request waits little behind it, and a disk that
// counts operations still moves many bytes.
inline constexpr size_t kTransferBytes = 256 << 10;

class DiskBudget {
 public:
  // What the machine states. Requests use some of that too, which is found as for any other disk.
  void SetCeiling(const DiskCap& cap);

  // Accounts for a transfer that has just ended after waiting this long for the disk. Transfers may
  // overlap. Returns when the thread may go on.
  Deadline Charge(Clock::time_point now, uint64_t bytes, Clock::duration waited,
                  bool exempt = false);
  // Call it about ten times a second while there is work.
  void Observe(Seconds elapsed, bool requests_queued);

  // In bytes a second, or kUnlimited.
  double rate() const;
  // Less than kTransferBytes on a very slow disk, unless that has proved to lower its capacity.
  size_t transfer_bytes() const;
  // Whether any transfer has stalled since Observe.
  bool stalled() const { return current_.stalled > Seconds::zero(); }

 private:
  struct Period {
    Seconds length{};
    double bytes = 0;
    Seconds stalled{};
    bool requests_queued = false;
  };

  double Growth() const;
  void LowerIfCongested();
  void Lower(double moved, bool expected);

  double ceiling_ = kUnlimited;
  TokenBucket bucket_{std::chrono::milliseconds(10)};
  Clock::time_point stalled_until_;
  Period current_;
  std::deque<Period> recent_;  // From the first that stalled.

  double capacity_ = kUnlimited;  // As last found.
  Seconds patience_{};            // The work at the limit after which it passes the capacity.
  Seconds worked_{};              // At the limit, since the capacity was found.
  double usual_stalls_ = 0;       // The share of the time, while the limit is below the capacity.
  bool very_slow_ = false;
  bool counts_operations_ = false;
  double throughput_ = 0;
  double peak_ = 0;  // Of the throughput.
};

}  // namespace underway::runtime
