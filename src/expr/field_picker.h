// Copies the fields of a FieldSet out of documents, in the documents' order. Thread-safe.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "expr/field_set.h"

namespace underway::expr {

class FieldPicker {
 public:
  // Borrows `fields`.
  explicit FieldPicker(const FieldSet& fields);

  // Appends a document to `out`. The result lasts until `out` changes.
  bson::View Append(bson::View document, std::string& out) const;

 private:
  const FieldSet& fields_;
  std::vector<std::string_view> few_;  // the names, unless they are too many to compare in turn
};

}  // namespace underway::expr
