// What an update changed, as paths: the stored form of a change stream's `updateDescription`.
//
// Invariant: cutting the truncated arrays, removing the removed paths and setting the others, in
// their order, turns the old document into the new one byte for byte. A set past the end of an
// array pads it with nulls.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "bson/overlay.h"
#include "bson/value.h"

namespace underway::update {

struct EditNode;

// Precedes a part of a path that looks like an array's index, but names a field.
inline constexpr char kFieldMark = '\0';

struct PathChange {
  enum class Kind : uint8_t { kSet = 1, kRemove = 2, kTruncate = 3 };  // These are stored.

  Kind kind = Kind::kSet;
  std::string_view path;  // Dotted, with any kFieldMark.
  bson::Value value;      // Of a set.
  uint32_t size = 0;      // Of a truncated array.
};

// Nothing if the change is better told as a replacement. With the `operators` that made the change,
// it has their paths, as in MongoDB. Without, it has whichever make it shortest.
std::optional<std::string> Describe(bson::View old, bson::View now,
                                    const EditNode* operators = nullptr);

// A description points into the new document for its values. This one needs no document.
std::string WithValues(std::string_view description, bson::View now);
// The same for the top-level fields that an overlay replaces. Stored entries rely on its result.
std::string WithValues(bson::Overlay overlay);

void ForEachChange(std::string_view description, bson::View now,
                   absl::FunctionRef<void(const PathChange&)> visit);

}  // namespace underway::update
