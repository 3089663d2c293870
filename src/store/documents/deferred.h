// The buffer of a Deferral (layout.h): what has happened to each document since the deferral began.
//
//   key                          value
//   _id key                      kDeleted; or kPut and the document; or kPatched, and a varint
//   count _id key, number (4 bytes)    a patch of the stored document. Those past the count are
//   stale
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"

namespace underway::store {

struct DeferredChange {
  enum Kind : char { kDeleted, kPut, kPatched };

  static DeferredChange Decode(std::string_view stored) {
    Reader in(stored);
    const auto kind = in.Fixed<Kind>();
    const uint64_t patches = kind == kPatched ? in.Varint() : 0;
    return {kind, patches, in.rest()};
  }

  static std::string PatchKey(std::string_view id_key, uint64_t number) {
    std::string key(id_key);
    PutBigEndian32(key, static_cast<uint32_t>(number));
    return key;
  }

  Kind kind = kPatched;
  uint64_t patches = 0;
  std::string_view document;
};

}  // namespace underway::store
