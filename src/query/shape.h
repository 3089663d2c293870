// The shape of a query: its paths, operators and sort, without its values or the order of its
// conditions. Queries of one shape want the same index.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bson/value.h"
#include "filter/node.h"

namespace underway::query {

// An index for a shape: the fields that it fixes, then those that it sorts by, then one range.
struct Advice {
  // Whether an index with this key would do as well.
  bool IsServedBy(bson::View other) const;

  bson::Document key;
  size_t equalities = 0;
  size_t sorted = 0;
};

struct Shape {
  // Each thread keeps the shapes that it has met lately, so this usually costs only a hash.
  static std::shared_ptr<const Shape> Of(const filter::Node& filter, bson::View sort,
                                         const collation::Collator* collator = nullptr);

  uint64_t hash = 0;
  // Such as {due: {$lt: ?}, firm: ?} sort {due: -1}, cut short at about a kilobyte.
  std::string text;
  // One index, or one for each branch of an $or. None if no index can help.
  std::vector<Advice> advice;
  const collation::Collator* collator = nullptr;  // Of the queries, and so of the indexes for them.
};

}  // namespace underway::query
