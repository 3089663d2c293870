// The commonest query on an index: equalities on its first fields, in its order or in none. Each
// thread plans such a shape once, and later queries only make their key.
#pragma once

#include <memory>

#include "query/find.h"
#include "store/snapshot.h"

namespace underway::query {

// Null unless the planner has only that plan for the query, whatever its values. It takes the
// snapshot only if it succeeds.
std::unique_ptr<Plan> OpenIndexLookup(std::shared_ptr<const store::Snapshot>& snapshot,
                                      const store::CollectionView& collection, const Query& query);

}  // namespace underway::query
