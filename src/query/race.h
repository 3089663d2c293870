// Picks the cheapest of a query's candidates by trying them in step. There are no statistics to go
// stale, and the race costs a small multiple of the winner's own cost.
//
// A candidate that keeps winning a shape's short races first runs alone, for about what it usually
// costs. So most such queries do not race, and unusual values lose at most that head start.
//
// A candidate that can stop early, under a limit, really runs, since only that shows where its
// matches lie. Any other must read all its entries, so they are counted, which is far cheaper.
#pragma once

#include <memory>
#include <vector>

#include "query/source.h"

namespace underway::query {

// Whether reading the whole collection is worth a place beside these candidates.
bool MayScanInstead(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted);

struct Winner {
  size_t index = 0;
  std::unique_ptr<Source> source;  // Null unless it has begun. It gives all results from the first.
};

// `wanted` is how many results will be read, or 0 for all. The source borrows its candidate and
// `shared`, whose statistics are then the winner's. Only a goal with a `shape` has a favourite.
Winner Race(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted,
            SharedState& shared, Operation& op);

// Picks the candidate whose order the query gets, among those that need no sort, by counts of steps
// alone. `likeliest` is one of them. `wanted` decides only whether the result has a source, which
// it does if no other candidate could be much cheaper.
Winner RaceForOrder(const std::vector<Candidate>& candidates, size_t likeliest, const Goal& goal,
                    int64_t wanted, SharedState& shared, Operation& op);

}  // namespace underway::query
