// What the log's entries say about the set's clock.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "archive/contents.h"
#include "raft/entry.h"

namespace underway::archive {

// Of one entry with data. See effect/entry.h.
struct ClockReading {
  Position position = 0;
  Term term = 0;
  int64_t stamp_ms = 0;
  std::optional<int64_t> setback_ms;
  bool late = false;

  int64_t clock_ms() const { return setback_ms.value_or(stamp_ms); }
};

// The readings of a slice. They are valid until the next call.
using ReadClock = std::function<std::span<const ClockReading>(const Slice&)>;

std::vector<ClockReading> ReadingsOf(std::span<const raft::Entry> entries);

}  // namespace underway::archive
