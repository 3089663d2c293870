// One output of $setWindowFields: an accumulator, and the documents that it takes for each result.
#pragma once

#include <optional>

#include "aggregate/accumulator.h"
#include "expr/calendar.h"
#include "expr/path.h"

namespace underway::aggregate {

struct WindowBounds {
  // They count values of the sort field, in `unit` for dates, and not documents.
  bool by_value = false;
  std::optional<expr::TimeUnit> unit;
  // From the current document. None for the end of the partition.
  std::optional<expr::Number> lower;
  std::optional<expr::Number> upper;
};

struct WindowFunction {
  expr::Path path;
  WindowBounds bounds;
  Accumulation accumulation;
  // $linearFill, which has no accumulator, and reaches as far as the next value.
  bool interpolates = false;
  bool ranks = false;         // Its accumulator takes whole documents, and reads what `input` does.
  bson::OwnedValue fallback;  // Of $shift: for a missing input, and for an empty window.
};

// `sort` is the stage's sortBy, and may be empty.
WindowFunction ParseWindowFunction(const bson::Element& field, bson::View sort,
                                   const expr::Variables& variables);

}  // namespace underway::aggregate
