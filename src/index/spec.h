// Index definitions as clients write and read them.
#pragma once

#include <cstddef>

#include "bson/value.h"
#include "catalog/catalog.h"

namespace underway::index {

inline constexpr size_t kMaxFields = 32;

// Checks one element of createIndexes' `indexes`, and names it if it has no name. Any kind of
// index or option that is not supported is refused by name. The caller removes its own options.
catalog::IndexSpec ParseSpec(bson::View definition);

// The definition as listIndexes shows it.
bson::Document Describe(const catalog::IndexSpec& spec);

// Of the number that a key pattern or a sort order gives a field.
bool IsDescending(bson::Value direction);

// Whether two key patterns have the same fields and directions, in the same order.
bool SameKeyPattern(bson::View a, bson::View b);

}  // namespace underway::index
