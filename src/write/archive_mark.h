// How far the set's archive reaches, as its archiver last said. It is replicated among the session
// records, so that every member can show a stopped archive, even after a restart.
#pragma once

#include <optional>
#include <string_view>

#include "store/snapshot.h"

namespace underway::write {

inline constexpr std::string_view kArchiveMarkKey =
    "\xff\xff"
    "archive";

class Draft;

// 0 deletes the record.
void StageArchiveMark(Draft& draft, int64_t latest_ms);
// In seconds. Nothing if the set has no archive, or the clocks have gone back past the mark.
// It may read the disk.
std::optional<int64_t> ArchiveAge(const store::Snapshot& snapshot, int64_t now_ms);

}  // namespace underway::write
