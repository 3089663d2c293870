// Why a document fails a filter, in the words and fields of MongoDB's validation errors.
#pragma once

#include "bson/builder.h"
#include "expr/variables.h"

namespace underway::filter {

// `filter` must be well formed. One that would be very long or deep says only that it is.
bson::Document ExplainMismatch(bson::View filter, bson::View document,
                               const expr::Variables& variables = {});

// An explanation that is being written.
class Explanation : public bson::Builder {
 public:
  // Adds a value of the document or the filter, unless it is large.
  Explanation& Quote(std::string_view name, bson::Value value);
  Explanation& Reason(std::string_view text);
  Explanation& Operator(std::string_view name);

 private:
  void CheckSize() const;
};

}  // namespace underway::filter
