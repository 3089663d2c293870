// Reads a whole collection forward. Once the scan has proved long, spare threads filter the pieces
// ahead of it, from columns if it needs few fields or few documents.
//
// Invariant: documents and errors come in the order that one thread would give them. No other
// thread touches the scan between calls.
#pragma once

#include <memory>

#include "query/source.h"

namespace underway::query {

// Borrows `shared`.
std::unique_ptr<Source> OpenCollectionScan(SharedState& shared);

}  // namespace underway::query
