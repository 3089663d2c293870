// Seeded irregular documents, indexes and filters. They draw on few paths and few values, so that
// they meet often.
#pragma once

#include <string_view>
#include <vector>

#include "bson/builder.h"
#include "catalog/catalog.h"
#include "support/random_bson.h"

namespace underway::query {

class Workload {
 public:
  explicit Workload(uint64_t seed);

  test::RandomBson& random() { return random_; }

  bson::OwnedValue Id();
  bson::Document NewDocument(bson::Value id);
  // A key pattern or a sort order.
  bson::Document Pattern();
  catalog::IndexSpec Index(std::string name);
  // Its expressions may fail on a document, but only where another condition decides.
  bson::Document Filter(int depth = 2);
  // One that fails on some documents.
  bson::Document FallibleFilter();
  // A filter with a lower and an upper bound on one path.
  bson::Document Range();
  // A filter and a sort order that one of the indexes made so far may serve.
  std::pair<bson::Document, bson::Document> FilterAndSortForAnIndex();

 private:
  std::string_view Path();
  std::string_view IndexedPath();
  bson::OwnedValue Scalar();
  bson::OwnedValue Nested(int depth, bool arrays);
  bson::OwnedValue Operand();
  void AddList(bson::Builder& out, std::string_view name, bool regexes);
  void AddComparison(bson::Builder& out);
  void AddOperator(bson::Builder& out, int depth);
  void AddGuarded(bson::Builder& out);
  void AddElemMatch(bson::Builder& out, int depth);
  void AddCondition(bson::Builder& out, std::string_view path, int depth);

  test::RandomBson random_;
  std::vector<bson::OwnedValue> scalars_;
  unsigned fields_with_arrays_;  // bit i: the i-th top-level field may hold arrays
  std::vector<catalog::IndexSpec> indexes_;
};

}  // namespace underway::query
