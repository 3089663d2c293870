// What $group keeps for one field of one group, and $setWindowFields for one window.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "bson/value.h"
#include "expr/arena.h"
#include "expr/expression.h"

namespace underway::aggregate {

class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // The value may be missing. Returns by how many bytes the accumulator grew.
  virtual ptrdiff_t Add(bson::Value value) = 0;

  // Takes back the oldest input, which is `value`, and returns as Add does. Only if it slides.
  virtual ptrdiff_t Remove(bson::Value /*value*/) { UNREACHABLE(); }

  // Takes the inputs of another of its kind, as Add does. Only for those that Commute.
  virtual ptrdiff_t Merge(Accumulator& other) {
    expr::Arena arena;
    return Add(other.Finish(arena));
  }

  // For a group, call it once. The result points into this object or `arena`.
  virtual bson::Value Finish(expr::Arena& arena) = 0;
};

using AccumulatorPtr = std::unique_ptr<Accumulator>;

// About what a new accumulator takes.
inline constexpr size_t kAccumulatorBytes = 160;

enum class Use { kGroup, kGrowingWindow, kSlidingWindow };

// A parsed call, such as {$sum: "$total"}.
struct Accumulation {
  expr::Expression input;
  std::function<AccumulatorPtr(bson::Value group_id)> make;
};

// Throws for a name that is unknown.
Accumulation ParseAccumulation(const bson::Element& call, const expr::Variables& variables,
                               Use use);

// A field of $group or $bucketAuto.
struct Output : Accumulation {
  std::string_view name;
};
Output ParseOutput(const bson::Element& field, const expr::Variables& variables);

// Whether the order of its inputs does not matter.
bool Commutes(std::string_view name);

// The families that have files of their own. Each gives nothing for another name.
std::optional<Accumulation> ParseSelection(const bson::Element& call,
                                           const expr::Variables& variables, Use use);
std::optional<Accumulation> ParseStatistic(const bson::Element& call,
                                           const expr::Variables& variables, Use use);

// An expression for as much of a document as sorting it by `order` reads.
bson::Document SortedFields(bson::View order);

}  // namespace underway::aggregate
