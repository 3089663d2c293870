#pragma once

#include <memory>

#include "store/snapshot.h"

namespace underway::store {

// The snapshot as if the collection had switched to its next copy, whose documents must be
// complete. Its unfinished indexes can then be built as any others, from that copy's columns.
std::shared_ptr<const Snapshot> AsIfSwitched(std::shared_ptr<const Snapshot> snapshot,
                                             catalog::CollectionId collection);

}  // namespace underway::store
