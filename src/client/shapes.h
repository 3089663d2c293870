// What each shape of query has cost a whole set.
#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace underway::client {

struct Shape {
  // Empty unless an index would spare it most of its work.
  std::vector<bson::Document> MissingIndexes() const;
  // Adds the fields of listQueryShapes, with `plans` and `suggestedIndexes`.
  void AddTo(bson::Builder& out) const;

  std::string ns;
  std::string text;
  std::vector<std::string> plans;  // Each member's latest, once.
  int64_t count = 0;
  int64_t total_micros = 0;
  int64_t max_micros = 0;
  int64_t keys_examined = 0;
  int64_t documents_examined = 0;
  int64_t returned = 0;
  bson::Document indexes;  // [{key, existing, hidden}]
};

// The costliest `limit`, summed over the members at `addresses`. `scope` is a database, a namespace
// or empty. A member that does not answer is left out and added to `silent`.
std::vector<Shape> ListShapes(Client& client, const std::vector<std::string>& addresses,
                              const std::string& scope, size_t limit,
                              std::vector<std::string>& silent);

// The costliest `limit`, after those of one namespace and text are added up.
std::vector<Shape> SumShapes(const std::vector<Shape>& parts, size_t limit);

}  // namespace underway::client
