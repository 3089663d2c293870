// Finds the few clauses of a wide $or that a document might match, by hashing one equality of each.
//
// Invariant: the candidates for a document include every clause that it matches.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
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

  // Borrows only the bytes that the clauses borrow.
  explicit ClauseTable(std::span<const Node> clauses);

  // In ascending order.
  Positions Candidates(bson::View document) const;

 private:
  using ByKey = absl::flat_hash_map<std::string, Positions>;

  absl::flat_hash_map<std::string_view, ByKey, std::hash<std::string_view>> by_path_;
  Positions without_equality_;
};

// Gives a table to each wide $or at or below `node`.
void AddClauseTables(Node& node);

}  // namespace underway::filter
