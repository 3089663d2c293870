// The stamps of the entries that were applied lately, to turn positions into cluster times and
// back. It remembers an hour or more. An older position gets a later time than it had, in the same
// order.
//
// One thread changes it, and any thread reads it without a lock.
#pragma once

#include <array>
#include <atomic>

#include "base/stamp.h"

namespace underway {

class RecentStamps {
 public:
  // Forgets everything, since the store that ends with `last` may be of another history.
  void Reset(Stamp last);
  // Before readers can see the entry.
  void Add(Position position, Stamp stamp);

  Stamp last() const;
  uint64_t ClusterTime(Position position) const;
  // The last position whose time is at most `time`, supposing that no new second begins.
  Position PositionAt(uint64_t time) const;

 private:
  static constexpr uint64_t kSlots = 4096;
  // The other slots are a margin, so that none is written again while a reader is at it.
  static constexpr uint64_t kRemembered = 3600;

  // The entries from `first` on that share a time base.
  struct Second {
    std::atomic<Position> first;
    std::atomic<uint64_t> time_base;
  };

  const Second& At(uint64_t number) const { return seconds_[number % kSlots]; }
  void Begin(Position first, uint64_t time_base);

  std::array<Second, kSlots> seconds_{};
  std::atomic<uint64_t> newest_ = 0;
  alignas(64) std::atomic<int64_t> wall_ms_ = 0;
};

}  // namespace underway
