// How many levels a family has, and how one that has had fewer gets more.
#pragma once

#include <rocksdb/db.h>

#include <string>
#include <vector>

namespace underway::engine {

inline constexpr int kFewLevels = 7;  // All that releases before 0.7.0 can open.
// For a Compactor, whose runs are merged less often if more of them can wait.
inline constexpr int kManyLevels = 14;

// Opens the database, and moves each family's deepest tables to its last level without rewriting
// them. What it fails to move, compactions will rewrite. Throws nothing, so open it again to learn
// of any damage.
void MoveToLastLevels(rocksdb::DBOptions options, const std::string& directory,
                      std::vector<rocksdb::ColumnFamilyDescriptor> families);

}  // namespace underway::engine
