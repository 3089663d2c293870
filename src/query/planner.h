// Lists the candidates for a query. Most queries have one that is at least as good as all others in
// every way. Where several remain, they race: see race.h.
#pragma once

#include <vector>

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

}  // namespace underway::query
