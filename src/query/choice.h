// Chooses among a query's candidates twice: which one sets the order of tied results, and which one
// finds them.
//
// Invariant: the first choice depends only on the filter, the sort, the fields read, the documents
// and the indexes. So the pages of a query fit together. Only the second may go by how many results
// are wanted, by sizes on disk, by free memory or by the clock.
#pragma once

#include <optional>
#include <vector>

#include "query/race.h"

namespace underway::query {

struct Choice {
  Winner winner;
  // The candidate that gives the order without sorting: see tie_order.h. None for the stored order.
  std::optional<size_t> model;
};

// `wanted` is how many results will be read, or 0 for all. It may add candidates, and with
// `may_scan` one that reads the whole collection. It marks those that must be reordered.
Choice Choose(std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted, bool may_scan,
              SharedState& shared, Operation& op);

}  // namespace underway::query
