// Private to the store: conversions to and from RocksDB's types.
#pragma once

#include <string>

#include "base/coding.h"
#include "engine/status.h"
#include "store/layout.h"

namespace underway::store {

using engine::BaseReadOptions;
using engine::Require;
using engine::ToError;

inline constexpr size_t kPrefixBytes = 4;

inline std::string PrefixBytes(Prefix prefix) {
  std::string bytes;
  PutBigEndian32(bytes, prefix.id);
  return bytes;
}

}  // namespace underway::store
