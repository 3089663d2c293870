// Looks whole keys of a unique index up, in only the tables whose filters (engine/key_filters.h)
// admit them.
#pragma once

#include <optional>
#include <string>

#include "store/snapshot.h"

namespace underway::store {

// Both are false or empty only if the index has no entry with that key. The first reads no table,
// and costs a fraction of the second, so ask it first where keys are often free.
bool MayHoldKey(const Snapshot& snapshot, const IndexView& index, std::string_view index_key);
// The document key of an entry that has it, or once had.
std::optional<std::string> LikelyHolder(const Snapshot& snapshot, const IndexView& index,
                                        std::string_view index_key);

// Whether the index has at most one entry for each key.
bool HoldsNoDuplicates(const catalog::Index& index);
// The same for one snapshot. A branch may have more, within a statement.
bool CanFindByUniqueKey(const CollectionView& collection, const IndexView& index);
// If so: fetches the document that has this key, if any, and gives its document key.
bool FindByUniqueKey(const CollectionView& collection, const IndexView& index,
                     std::string_view index_key, Record& record, std::string& doc_key);

}  // namespace underway::store
