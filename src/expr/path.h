// Dotted paths, as expressions, projections and stages write them.
#pragma once

#include <charconv>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bson/value.h"

namespace underway::expr {

// The parts borrow the text that they were cut from.
using Path = std::vector<std::string_view>;

// Throws if the path has more parts than a document has levels.
Path SplitPath(std::string_view dotted);

// The fields of a DBRef, which begin with '$' and yet are not operators.
inline bool IsReferenceField(std::string_view name) {
  return name == "$ref" || name == "$id" || name == "$db";
}

// Throws for a name that is empty, begins with '$' (but for those of a DBRef), or holds a dot or
// a zero byte.
void CheckFieldName(std::string_view name);

// SplitPath, with every part checked.
Path ParseFieldPath(std::string_view dotted);

// The array index that `part` spells, without a sign or leading zeros.
inline std::optional<size_t> ParseIndex(std::string_view part) {
  size_t index = 0;
  const auto [end, error] = std::from_chars(part.begin(), part.end(), index);
  if (error != std::errc() || end != part.end() || (part.size() > 1 && part[0] == '0')) return {};
  return index;
}

bson::Value ElementAt(bson::View array, size_t index);

// Follows `path` through documents only: an array on the way gives a missing value.
bson::Value FindNested(bson::View document, std::span<const std::string_view> path);

// A copy with `value` at `path`, or with nothing there if it is missing. Anything on the way that
// is not a document is replaced by one.
bson::Document WithNested(bson::View document, std::span<const std::string_view> path,
                          bson::Value value);

}  // namespace underway::expr
