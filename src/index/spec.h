// Index definitions as clients write and read them.
#pragma once

#include <cstddef>

#include "bson/value.h"
#include "catalog/catalog.h"

namespace underway::index {

inline constexpr size_t kMaxFields = 32;

// Checks one element of createIndexes' `indexes`, and names it if it has no name. Any kind of
// index or option that is not supported is refused by name. Old dumps hold options that
// MongoDB never had, which `ignore_unknown_options` leaves out. `inherited` is the collection's
// default collation.
catalog::IndexSpec ParseSpec(bson::View definition, bool ignore_unknown_options = false,
                             const collation::Collator* inherited = nullptr);

// The `expireAfterSeconds` of an index with this key, without any fraction. Throws `refusal`.
int64_t ParseExpiry(bson::Value seconds, bson::View key, Code refusal);

// The definition as listIndexes shows it.
bson::Document Describe(const catalog::IndexSpec& spec);
bson::Document DescribeIdIndex(const catalog::Collection& collection);

// Throws unless an index may have this path.
void CheckPath(std::string_view path);

// Of the number that a key pattern or a sort order gives a field.
bool IsDescending(bson::Value direction);

// Whether two key patterns have the same fields and equal numbers, in the same order.
bool SameKeyPattern(bson::View a, bson::View b);

// Whether two partial filters have the same conditions, in whatever order and spelling.
bool SamePartialFilter(bson::View a, bson::View b);

}  // namespace underway::index
