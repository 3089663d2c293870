// What an index's fields have ever held, beyond what its keys tell. Marks are stored with the
// multikey bits, above them, and are never cleared. So only their absence says anything, and only
// in an index that keeps marks.
#pragma once

#include <cstddef>
#include <cstdint>

#include "bson/value.h"

namespace underway::index {

// An index with more fields keeps none.
inline constexpr size_t kMaxMarkedFields = 8;

enum class Mark : uint8_t {
  kInnerArray = 1,  // The path met an array within another's element.
  kNull,            // The value itself, whose key a missing field shares.
  kUndefined,       // The value itself, whose key an empty array shares.
};

constexpr uint32_t BitOf(Mark mark, size_t field) {
  return field < kMaxMarkedFields ? 1U << (static_cast<size_t>(mark) * kMaxMarkedFields + field)
                                  : 0;
}

inline uint32_t MarksOf(bson::Value value, size_t field) {
  return value.is(bson::Type::kNull)        ? BitOf(Mark::kNull, field)
         : value.is(bson::Type::kUndefined) ? BitOf(Mark::kUndefined, field)
                                            : 0;
}

}  // namespace underway::index
