// A collection held in memory and hashed by one field, for a $lookup that no index serves.
//
// Invariant: the candidates for some values include every document whose field equals one of them,
// each once and in the order of the scan. The caller still applies its filter.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bson/value.h"
#include "expr/path.h"
#include "query/stream.h"

namespace underway::aggregate {

// The values at `path`, looking into arrays on the way and into one at the end. A number in the
// path selects an element.
std::vector<bson::Value> ValuesAt(bson::View document, const expr::Path& path);

class JoinTable {
 public:
  // Nothing if it would take more than `max_bytes`, or if the path holds a number.
  static std::optional<JoinTable> Build(query::Stream& collection, const expr::Path& path,
                                        size_t max_bytes, Operation& op);

  // Null for values whose rules of equality a hash cannot follow: none, null and arrays.
  // The stream borrows the table.
  std::unique_ptr<query::Stream> Candidates(std::span<const bson::Value> values) const;

  size_t bytes() const { return bytes_; }

 private:
  std::vector<bson::Document> documents_;
  absl::flat_hash_map<std::string, std::vector<size_t>> places_;  // by key, in documents_
  size_t bytes_ = 0;
};

}  // namespace underway::aggregate
