// Releases before 0.4.0 count a document's equal keys apart, and so may have recorded as
// unindexable one that now has entries. An index with such a record lacks them, and no write to the
// document mends that.
//
// Invariant: no complete index has one. A store is checked when it is opened or installed, and a
// job's targets before they are completed.
#pragma once

#include "store/store.h"

namespace underway::store {

// Of a target that is complete or wholly drained.
bool IsStale(const CollectionView& collection, const BoundTarget& bound);

// Drops each complete index that is stale, for a job to build again.
void DropStaleIndexes(Store& store);

}  // namespace underway::store
