// Keeps a restored set from changing its own documents until an operator says so. The expiry or the
// unfinished statement may be the very accident that the restore is to undo.
//
// The hold is stored among the session records, so it survives restarts and travels with a copy.
#pragma once

#include <string>
#include <vector>

#include "store/store.h"

namespace underway::write {

class Draft;

// Durably holds every collection that has a TTL index, and pauses every unfinished statement, of a
// store that no member serves yet. All stores of one backup end up equal. Returns whether
// anything is held.
bool HoldRestoredStore(store::Store& store);

// The collections whose documents must not expire, sorted. Some may have been dropped since. The
// hold is on the collection, so that it outlasts the replacement of an index.
std::vector<catalog::CollectionId> HeldCollectionIds(const store::Snapshot& snapshot);
// The names of those that have a TTL index.
std::vector<std::string> HeldCollections(const store::Snapshot& snapshot);

// Lets every TTL index expire documents again.
void StageExpiryResume(Draft& draft);

}  // namespace underway::write
