// Applies the catalog's write blocks. Only the leader does, before it logs a write.
//
// Invariant: a change of a block redefines every collection that it covers. So a write is judged by
// the blocks in force at its own place in the log.
#pragma once

#include <string_view>

#include "catalog/change.h"
#include "query/blocks.h"

namespace underway::write {

using query::Blocks;

// Throws Code::kUserWritesBlocked if a client with this pass, or with none, may not make the
// change.
void CheckBlocks(const catalog::Catalog& catalog, const catalog::Change& change,
                 std::string_view pass);

}  // namespace underway::write
