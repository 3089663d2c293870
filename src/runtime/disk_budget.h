// Spaces background transfers, one way, under the rate at which the disk begins to queue.
//
// A disk has no capacity in hand when a stall ends. So what background work moves from the end of
// one stall to the end of the next is what requests leave it, however the disk is capped. The limit
// is set just under that, and rises while it holds work back, until the disk stalls again. A cap
// then gives the same rate, in bytes or in operations, and is tested seldom from then on. Stalls
// with other causes do not, and their limit is gone in two seconds.
//
// A cap on bytes that the machine states needs no search, which could only mistake its stalls for a
// cap on operations. Background work gets nearly all of it, less what other threads
// move.
//
// Invariant: a limit that was found stays above a sixth of what the work has lately reached, since
// others may fill the disk however little this work does. No clock; not thread-safe.
#pragma once

#include <cstddef>

#include "runtime/machine.h"
#include "runtime/token_bucket.h"

namespace underway::runtime {

class DiskBudget {
 public:
  // What the machine states.
  void SetCeiling(const DiskCap& cap) { ceiling_ = cap; }

  // Accounts for a transfer that has just ended after waiting this long for the disk. Transfers may
  // overlap. Returns when the thread may go on.
  Deadline Charge(Clock::time_point now, DiskUse use, Clock::duration waited, bool exempt);
  // Call it about ten times a second while there is work. `all_bytes` were moved by any thread.
  void Observe(Seconds elapsed, DiskUse requests, double all_bytes);

  // In bytes a second of whole transfers, or kUnlimited.
  double rate() const;
  // More than kTransferBytes where operations are few, and less on a very slow disk.
  size_t transfer_bytes() const;
  // Whether small transfers would move less than large ones.
  bool operations_are_scarce() const;

 private:
  // From the end of a stall.
  struct Interval {
    DiskUse before;  // In a second, in the interval that this one follows, if any.
    Clock::time_point began;
    DiskUse use;
    Seconds stalled{};
  };

  double Growth() const;
  Seconds TimeAtLimit(DiskUse use) const;
  void OnStall(Clock::time_point now, Clock::duration waited);
  void Judge(DiskUse moved, double stalled_share);

  DiskCap ceiling_;
  DiskUse requests_;            // In a second, of late.
  double charged_bytes_ = 0;    // Since Observe.
  double uncharged_bytes_ = 0;  // In a second, of late.
  TokenBucket bucket_{std::chrono::milliseconds(10)};
  Clock::time_point stalled_until_;
  Interval interval_;
  Seconds stalled_{};        // Since Observe.
  double usual_stalls_ = 0;  // The share of the time, while the limit is below the capacity.

  DiskUse capacity_;                          // In a second, as last found.
  double requests_bytes_then_ = 0;            // In a second, when it was found.
  double DiskUse::* unit_ = &DiskUse::bytes;  // In which it is capped.
  Seconds patience_{1};         // The work at the limit after which that passes the capacity.
  Seconds worked_{kUnlimited};  // At the limit, since the capacity was found.
  double moved_ = 0;            // Since Observe. This and the next two are in that unit.
  double throughput_ = 0;
  double peak_ = 0;
};

}  // namespace underway::runtime
