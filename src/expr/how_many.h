// The argument `n` of $firstN and its like, as an operator or as an accumulator.
#pragma once

#include "base/error.h"
#include "bson/fields.h"

namespace underway::expr {

inline size_t ParseHowMany(bson::Value n) {
  const std::optional<int64_t> count = bson::ExactInteger(n);
  if (count > 0) return *count;
  Fail(Code{count          ? 5787908
            : n.IsNumber() ? 5787903
                           : 5787902},
       "'n' must be a whole number above 0");
}

}  // namespace underway::expr
