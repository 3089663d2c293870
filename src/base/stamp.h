// When a log entry was written. From set version 7 the leader stamps every entry that it proposes.
//
// Invariant: neither field falls from one entry to the next.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace underway {

inline constexpr int kSecondsShift = 32;  // A cluster time has seconds above this bit.

struct Stamp {
  int64_t wall_ms = 0;
  uint64_t time_base = 0;  // The entry's cluster time, less its position.

  uint64_t ClusterTime(Position position) const { return time_base + position.number(); }
  // For an entry after `last`, when the clock shows `now_ms`. A new second counts from 1 again.
  Stamp Next(Position last, int64_t now_ms) const;

  bool operator==(const Stamp&) const = default;
};

}  // namespace underway
