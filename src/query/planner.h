// Lists the candidates for a query and picks one.
//
// It keeps no statistics and no cache. Most queries have one candidate that is at least as good as
// all others in every way. Where several remain, it counts their keys in step: the first to run
// out wins.
#pragma once

#include <cstdint>
#include <vector>

#include "base/operation.h"
#include "bson/value.h"
#include "query/candidate.h"

namespace underway::query {

inline bool HasHint(bson::Value hint) {
  return !hint.IsNullish() && !(hint.is(bson::Type::kDocument) && hint.AsView().empty());
}

// Never empty, and the likeliest first. Uses only ready indexes. Throws if the hint is malformed or
// names no index; a hint that cannot be followed here, completely, is ignored.
std::vector<Candidate> ListCandidates(const Goal& goal, bson::Value hint);

// A scan of everything in stored order. `direction` is the value of $natural.
Candidate NaturalScan(const Goal& goal, bson::Value direction);

// Moves the best candidate to the front. `wanted` is how many results will be read, or 0 for all.
void Choose(std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted, Operation& op);

}  // namespace underway::query
