// Where several conditions match in arrays, the last that MongoDB evaluates places `$`. It sorts
// them by kind and path, so the order in the filter decides only among equals.
#pragma once

#include "filter/node.h"

namespace underway::filter {

// An $or that MongoDB reads as one $in. No other $or places `$`.
bool ListsValuesOfOnePath(const Node& node);

bool Precedes(const Node& a, const Node& b);

}  // namespace underway::filter
