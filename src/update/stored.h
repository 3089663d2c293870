// The rules for every stored document: one valid `_id`, as the first field, and the limits on size
// and nesting.
#pragma once

#include <cstddef>

#include "bson/value.h"

namespace underway::update {

// Every index entry holds the `_id`.
inline constexpr size_t kMaxIdBytes = 8 << 10;

// A copy of `document` that obeys the rules. Generates an `_id` if it has none.
bson::Document ForInsert(bson::View document);

// The same for what an update made of `old`. If `document` has no `_id`, it gets the old one.
bson::Document ForReplacement(bson::Document document, bson::View old);

// The same when the update cannot have added a second `_id`, and must not have removed the first.
bson::Document ForEdit(bson::Document document, bson::View old);

}  // namespace underway::update
