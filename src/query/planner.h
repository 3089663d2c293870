// Lists the candidates for a query. Most queries have one that is at least as good as all others in
// every way. Where several remain, they race: see choice.h.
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

// Where ties are repeatable, a listed union's branches do not go by sizes on disk. This adds the
// unions that do, if they differ.
void AddUnionsBySize(const Goal& goal, std::vector<Candidate>& candidates);

// Throws if the hint names a sparse or partial index that may lack a match.
void CheckHintHasAllMatches(const Goal& goal, bson::Value hint);

// Throws unless `direction`, the value of $natural, asks for the stored order.
void CheckNatural(bson::Value direction);
// A scan of everything in stored order.
Candidate NaturalScan(const Goal& goal);

}  // namespace underway::query
