// The order of the results that a query's sort leaves open, which without a sort is all of them.
//
// It is the order in which one candidate, the model, finds them. Any other candidate gives the same
// order by sorting on a key that is made here.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "query/candidate.h"
#include "query/sort.h"
#include "store/target.h"

namespace underway::query {

// Whether both find tied results in one order. A null candidate stands for the stored order. It may
// be false though they do.
bool HaveSameOrder(const Candidate* a, const Candidate* b, const Goal& goal);

// Not thread-safe.
class TieOrder {
 public:
  // Borrows both. Without a model it is the stored order.
  TieOrder(const Goal& goal, const Candidate* model);

  // What Append reads of a document.
  void AddFields(expr::FieldSet& fields) const;
  // Whether an entry of this index, with its document key, has all of that.
  bool IsCoveredBy(const Table& table) const;

  // `document` matches the filter. Its `doc_key` may be empty if it has the fields for that.
  void Append(bson::View document, std::string_view doc_key, std::string& key);

 private:
  void AppendFirstEntry(const Candidate& scan, bson::View document, std::string& key);

  const Goal& goal_;
  // The model, if its order is not simply that of `fields_` and then of the document key.
  const Candidate* irregular_ = nullptr;
  bson::Document fields_;
  std::optional<SortKey> by_fields_;
  bool backward_ = false;
  store::DocumentKey doc_key_;
  index::Keys keys_;
};

}  // namespace underway::query
