// What index definitions cost every member: memory for as long as they exist, and time in apply.
//
// Only a leader checks these, before it logs, so what earlier releases accepted still applies.
#pragma once

#include <cstddef>

#include "catalog/catalog.h"
#include "filter/filter.h"

namespace underway::index {

// In all the partial filters of one collection.
inline constexpr size_t kMaxPartialConditions = 512;
// Of all definitions, as estimated once parsed.
inline constexpr size_t kMaxDefinitionsBytes = size_t{256} << 20;
// A filter of many short conditions grows 28 times when it is parsed.
inline constexpr size_t kFilterGrowth = 32;

// Throws Code::kCannotCreateIndex if the catalog, or a collection whose conditions the new `job`
// increases, is past one of those. The conditions of an index that the job replaces do not count.
void CheckBudgets(const catalog::Catalog& catalog, const catalog::Job& job);

// A $in is one: it is searched.
size_t CountConditions(const filter::Node& node);

}  // namespace underway::index
