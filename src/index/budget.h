// What index definitions cost every member: memory for as long as they exist, and time in apply.
//
// Only a leader checks these, before it logs, so what earlier releases accepted still applies.
#pragma once

#include <cstddef>
#include <string_view>

#include "catalog/catalog.h"
#include "expr/field_set.h"
#include "filter/filter.h"

namespace underway::index {

// In all the partial filters of one collection.
inline constexpr size_t kMaxPartialConditions = 512;
// Of all definitions, as estimated once parsed.
inline constexpr size_t kMaxDefinitionsBytes = size_t{256} << 20;

// Throws Code::kCannotCreateIndex if the catalog, or the collection that has just gained an index,
// is past one of those.
void CheckBudgets(const catalog::Catalog& catalog, std::string_view ns);

// Bounds the work of matching documents against a partial filter, without doing it.
class MatchCost {
 public:
  explicit MatchCost(const filter::Filter& filter);

  // As bytes of index entries that take as long to apply.
  size_t Of(bson::View document) const;

 private:
  size_t conditions_;
  expr::FieldSet fields_;
};

}  // namespace underway::index
