#include "archive/clock_reading.h"

#include "effect/entry.h"

namespace underway::archive {

std::vector<ClockReading> ReadingsOf(std::span<const raft::Entry> entries) {
  std::vector<ClockReading> readings;
  for (const raft::Entry& entry : entries) {
    if (entry.kind != raft::EntryKind::kData) continue;
    const std::string_view payload = entry.payload.bytes();
    // An archive needs set version 7, from which every such entry has a stamp.
    if (const std::optional<Stamp> stamp = effect::StampOf(payload)) {
      readings.push_back({entry.position, entry.term, stamp->wall_ms, effect::SetbackOf(payload),
                          effect::HasLateStamp(payload)});
    }
  }
  return readings;
}

}  // namespace underway::archive
