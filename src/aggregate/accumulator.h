// What $group keeps for one field of one group.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "bson/value.h"
#include "expr/arena.h"

namespace underway::aggregate {

class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // The value may be missing. Returns by how many bytes the accumulator grew.
  virtual ptrdiff_t Add(bson::Value value) = 0;

  // Takes the inputs of another of its kind, as Add does. Only for those that Commute.
  virtual ptrdiff_t Merge(Accumulator& other) {
    expr::Arena arena;
    return Add(other.Finish(arena));
  }

  // Call once. The result points into this object or `arena`.
  virtual bson::Value Finish(expr::Arena& arena) = 0;
};

// About what a new accumulator takes.
inline constexpr size_t kAccumulatorBytes = 160;

using AccumulatorFactory = std::unique_ptr<Accumulator> (*)();

// Whether the order of its inputs does not matter.
bool Commutes(std::string_view name);

// Throws for a name that is unknown.
AccumulatorFactory FindAccumulator(std::string_view name);

}  // namespace underway::aggregate
