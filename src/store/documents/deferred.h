// The buffer of a Deferral (layout.h): what has happened to each document since the deferral began.
//
//   key                          value
//   _id key                      kDeleted; or kPut and the document; or kPatched, a varint count,
//                                and any overlay, which follows that many patches
//   _id key, number (4 bytes)    a patch of the stored document. Those past the count are stale
//
// Apply joins each new overlay with the last one. Patches come only from the log of old releases.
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
    return kind == kPut ? DeferredChange{kind, 0, in.rest()}
                        : DeferredChange{kind, patches, {}, in.rest()};
  }

  static std::string PatchKey(std::string_view id_key, uint64_t number) {
    std::string key(id_key);
    PutBigEndian32(key, static_cast<uint32_t>(number));
    return key;
  }

  Kind kind = kPatched;
  uint64_t patches = 0;
  std::string_view document;
  std::string_view overlay;
};

}  // namespace underway::store
