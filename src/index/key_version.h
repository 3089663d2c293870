// Keys that a library makes, such as a collation's, can change with that library.
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace underway::index {

// Names what this binary makes the index's keys with. Empty if they can never change. A member
// stores it with its copy of the index: see store/indexes/stale_indexes.h.
std::string KeyVersion(const catalog::IndexSpec& spec);

}  // namespace underway::index
