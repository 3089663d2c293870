// The queue for the disk, one way. Background work takes all that the rest of the member leaves of
// the disk's cap, and divides it by its shares (backlog.h).
//
// A request or a sync that meets the cap waits for up to a tenth of a second. So those never wait
// here, but are counted first, and background work keeps the sum just under the cap. That is the
// one which the machine states, or else one that is found (cap_finder.h). Without a cap, or while
// no request uses the disk, nothing waits.
//
// Invariants: while a transfer waits, the disk is given all that the cap leaves. No priority gets
// less than its floor for want of room. No clock; not thread-safe.
#pragma once

#include <cstddef>

#include "runtime/cap_finder.h"
#include "runtime/machine.h"
#include "runtime/weighted_queue.h"

namespace underway::runtime {

class DiskQueue {
 public:
  struct Place {
    WeightedQueue::Ticket ticket;
    bool for_own_limit = false;  // Rather than for the cap.
  };

  // What the machine states.
  void SetCeiling(const DiskCap& cap) { ceiling_ = cap; }
  void SetShares(Clock::time_point now, const ByPriority<Share>& shares);

  // Accounts for a transfer that has just ended after waiting this long for the disk. Its priority
  // also keeps to `own_limit`, in bytes a second.
  Place Charge(Clock::time_point now, Priority priority, DiskUse use, Clock::duration waited,
               double own_limit = kUnlimited);
  // As in WeightedQueue.
  Deadline Due(Clock::time_point now, WeightedQueue::Ticket ticket) {
    return queue_.Due(now, ticket);
  }

  // Call it about ten times a second while there is work. Since the last call, all but background
  // work has moved `foreground`, and `capped_bytes` have counted against a stated cap on bytes.
  void Observe(Seconds elapsed, DiskUse foreground, double capped_bytes, bool shared);
  double charged_bytes() const { return charged_bytes_; }  // Since that call.

  // What all background work may move, in bytes a second of whole transfers, or kUnlimited.
  double rate() const;
  // More than kTransferBytes where operations are few, and less on a very slow disk.
  size_t transfer_bytes() const;
  // Whether small transfers would move less than large ones.
  bool operations_are_scarce() const;

 private:
  // For how long `use` takes up what is left for background work.
  Seconds Cost(DiskUse use, double floor = 0, double pace = 1) const;

  DiskCap ceiling_;
  CapFinder finder_;
  WeightedQueue queue_;
  ByPriority<Share> shares_ = SharesFor({});
  bool shared_ = false;
  DiskUse foreground_;  // In a second, of late: all that was not charged.
  Seconds full_for_{};  // Under a stated cap on bytes.
  double charged_bytes_ = 0;
};

}  // namespace underway::runtime
