// Runs a candidate that lists whole keys of a unique index. Each is looked up through the index's
// filters, where a scan would seek in every table.
#pragma once

#include "query/source.h"

namespace underway::query {

bool ListsUniqueKeys(const Candidate& candidate, const store::CollectionView& collection);
// Borrows both arguments.
std::unique_ptr<Source> OpenUniqueKeys(const Candidate& candidate, SharedState& shared);

}  // namespace underway::query
