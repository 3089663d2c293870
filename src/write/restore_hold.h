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

// Durably holds every TTL index, and pauses every unfinished statement, of a store that no member
// serves yet. All stores of one backup end up equal.
void HoldRestoredStore(store::Store& store);

// The TTL indexes that must not expire documents, sorted. Some may have been dropped since.
std::vector<catalog::IndexId> HeldIndexes(const store::Snapshot& snapshot);
// The collections that have such an index.
std::vector<std::string> HeldCollections(const store::Snapshot& snapshot);

// Lets every TTL index expire documents again.
void StageExpiryResume(Draft& draft);

}  // namespace underway::write
