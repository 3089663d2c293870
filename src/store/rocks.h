// Private to the store: conversions to and from RocksDB's types.
#pragma once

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

inline constexpr size_t kPrefixBytes = 4;

inline std::string PrefixBytes(Prefix prefix) {
  std::string bytes;
  PutBigEndian32(bytes, prefix.id);
  return bytes;
}

}  // namespace underway::store
