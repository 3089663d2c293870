// The filter of a partial index. Immutable, and shared by all indexes that have it.
//
// Invariant: the filters that a process keeps parsed fit in kMaxDefinitionsBytes. Earlier releases
// accepted more, and those are parsed at each use.
#pragma once

#include <memory>
#include <optional>

#include "bson/value.h"
#include "expr/field_set.h"
#include "filter/filter.h"

namespace underway::index {

class PartialFilter {
 public:
  static std::shared_ptr<const PartialFilter> For(bson::View spec);

  explicit PartialFilter(bson::View spec);
  ~PartialFilter();
  PartialFilter(const PartialFilter&) = delete;
  PartialFilter& operator=(const PartialFilter&) = delete;

  // No request's limits cut it short.
  bool Matches(bson::View document) const;
  // Bounds the work of Matches without doing it, as bytes of index entries that take as long.
  size_t CostOf(bson::View document) const;

  // It borrows from this object.
  std::shared_ptr<const filter::Filter> Parsed() const;
  // The whole document, unless it is kept parsed.
  const expr::FieldSet& fields() const { return fields_; }

 private:
  size_t BytesVisited(bson::View document) const;

  const bson::Document spec_;
  std::shared_ptr<const filter::Filter> kept_;
  size_t conditions_ = 0;
  expr::FieldSet fields_;
};

}  // namespace underway::index
