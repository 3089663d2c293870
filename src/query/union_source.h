// Runs a union. A document belongs to the first branch whose clause it matches, so nothing need be
// remembered. An ordered union merges its branches, and gives ties in order of branch.
#pragma once

#include <memory>

#include "query/source.h"

namespace underway::query {

// Borrows both arguments.
std::unique_ptr<Source> OpenUnion(const Candidate& candidate, SharedState& shared);

// The branch that a match belongs to.
size_t BranchOf(const Candidate& candidate, bson::View document);

}  // namespace underway::query
