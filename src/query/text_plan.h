// The plan of a query with $text: the matches of the text in stored order, then those of a $or's
// other branches; then a sort, skip and limit.
//
// A member whose copy of the index is unfinished reads the documents instead, and gives the same
// results and scores in the same order.
#pragma once

#include <memory>

#include "query/find.h"

namespace underway::query {

inline bool HasText(const Query& query) {
  return query.filter != nullptr && query.filter->has_text();
}

// The index is looked up when the plan first runs, so a view may be defined before it is built.
std::unique_ptr<Plan> OpenTextPlan(std::shared_ptr<const store::Snapshot> snapshot,
                                   std::string_view ns, const Query& query);

}  // namespace underway::query
