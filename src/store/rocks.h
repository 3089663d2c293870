// Private to the store: conversions to and from RocksDB's types.
#pragma once

#include <rocksdb/options.h>
#include <rocksdb/slice.h>
#include <rocksdb/status.h>

#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/error.h"
#include "store/layout.h"

namespace underway::store {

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

inline constexpr size_t kPrefixBytes = 4;

inline std::string PrefixBytes(Prefix prefix) {
  std::string bytes;
  PutBigEndian32(bytes, prefix.id);
  return bytes;
}

}  // namespace underway::store
