// Tells cheaply that a key of a unique index is free, as nearly every one that is asked for is.
#pragma once

#include "store/snapshot.h"

namespace underway::store {

// False only if the index has no entry with that whole key. It reads only the tables whose filters
// (engine/key_filters.h) admit the key.
bool MayHoldKey(const Snapshot& snapshot, const IndexView& index, std::string_view index_key);

}  // namespace underway::store
