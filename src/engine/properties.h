// What RocksDB reports of its state.
#pragma once

#include <rocksdb/db.h>

#include <string>

namespace underway::engine {

inline int CountTables(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, int level) {
  std::string count = "0";
  db.GetProperty(family, rocksdb::DB::Properties::kNumFilesAtLevelPrefix + std::to_string(level),
                 &count);
  return std::stoi(count);
}

// Because compaction is behind, in any family.
inline bool WritesAreSlowed(rocksdb::DB& db) {
  uint64_t delayed = 0;
  uint64_t stopped = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kActualDelayedWriteRate, &delayed);
  db.GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &stopped);
  return delayed != 0 || stopped != 0;
}

}  // namespace underway::engine
