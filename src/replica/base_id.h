// Names the state that a log begins on, if that is a store without a log. See Config::base_id.
//
// Invariant: two stores at one position that have the same id hold the same data. A backup's id is
// even, and the same in each of its restores. Any other is odd and random.
#pragma once

#include <cstdint>
#include <filesystem>

#include "replica/directory.h"

namespace underway::replica {

inline bool IsBackupId(uint64_t id) { return id != 0 && id % 2 == 0; }

// Notes the id of `checkpoint` in `install`, and returns it. Installing a copy changes its files.
uint64_t LeaveBackupId(const std::filesystem::path& checkpoint, const Directory& directory);

// Of the backup that a restore has left in `install`. Random if an earlier start has consumed it.
uint64_t RestoredId(const Directory& directory);

}  // namespace underway::replica
