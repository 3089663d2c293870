// Indexes whose entries are not those that this binary would make. Apply removes an entry by making
// its key again, so it could not even maintain them. There are two kinds.
//
// An index may have been made with another index::KeyVersion, here or by the member or backup that
// the store came from.
//
// Releases before 0.4.0 count a document's equal keys apart, and so may have recorded as
// unindexable one that now has entries. An index with such a record lacks them, and no write to the
// document mends that.
//
// Invariant: no complete index is stale. A store is checked when it is opened or installed, and a
// job's targets before they are completed.
#pragma once

#include "store/store.h"

namespace underway::store {

// Of a target that is complete or wholly drained.
bool IsStale(const CollectionView& collection, const BoundTarget& bound);

// Drops each index that is stale, for a job to build again.
void DropStaleIndexes(Store& store);

}  // namespace underway::store
