// Finds the few clauses of a wide $or that a document might match, from one equality or range of
// each.
//
// Invariant: the candidates for a document include every clause that it matches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "filter/node.h"

namespace underway::filter {

class ClauseTable {
 public:
  // Trying fewer clauses in turn is as quick.
  static constexpr size_t kMinClauses = 8;

  using Positions = absl::InlinedVector<uint32_t, 4>;

  // Borrows only the bytes that the clauses borrow, and the constants of their expressions.
  ClauseTable(std::span<const Node> written, const collation::Collator* collator);

  // In ascending order.
  Positions Candidates(bson::View document) const;

 private:
  // Both ends count as within.
  struct Range {
    bson::Value low;
    bson::Value high;
    uint32_t position;
    bson::Value highest_so_far;  // once they are in order of `low`
  };
  using ByKey = absl::flat_hash_map<std::string, Positions>;

  bool AddRange(const Node& clause, uint32_t position);
  void FindEqualities(bson::View document, Positions& found) const;
  void FindRanges(bson::View document, Positions& found) const;

  const collation::Collator* collator_;
  std::set<std::string> paths_;                   // of expressions
  std::map<std::string_view, ByKey> equalities_;  // by path
  std::map<std::string_view, std::vector<Range>> ranges_;
  Positions others_;
};

// Gives a table to each wide $or at or below `node`.
void AddClauseTables(Node& node, const collation::Collator* collator);

}  // namespace underway::filter
