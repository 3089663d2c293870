// How RocksDB's calls are made, and their failures thrown.
#pragma once

#include <rocksdb/options.h>
#include <rocksdb/status.h>

#include <string_view>

#include "base/error.h"

namespace underway::engine {

// "cannot ACTION: REASON", with the code that the reason calls for.
Error ToError(const rocksdb::Status& status, std::string_view action);

inline void Require(const rocksdb::Status& status, std::string_view action) {
  if (!status.ok()) throw ToError(status, action);
}

// Every read starts from these. The store has no range tombstones, and the code that RocksDB 7.7 to
// 8.6 runs for them loses the error when a scan cannot read a level's next table.
inline rocksdb::ReadOptions BaseReadOptions() {
  rocksdb::ReadOptions options;
  options.ignore_range_deletions = true;
  return options;
}

}  // namespace underway::engine
