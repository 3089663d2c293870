// Reading the arguments of stages and accumulators.
#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "expr/calendar.h"
#include "expr/expression.h"
#include "expr/number.h"
#include "expr/path.h"

namespace underway::aggregate {

using Names = std::initializer_list<std::string_view>;

// The argument of `call`. Throws unless it is a document with the required fields and no unknown
// one.
bson::View OptionsOf(const bson::Element& call, Names required, Names optional = {});

// These throw if the expression reads the document.
expr::Expression ParseConstant(const bson::Element& option, const expr::Variables& variables);
bson::OwnedValue ConstantOf(const bson::Element& option, const expr::Variables& variables);

// Such as "$a.b".
bool IsFieldPath(bson::Value spec);

// Whether one path is the other, or lies inside it.
bool Overlap(const expr::Path& a, const expr::Path& b);

// The options of these names that several stages have. The outputs are a count by default.
bson::Value GroupByOf(bson::View options);
bson::View BucketOutputsOf(bson::View options);
std::vector<std::string_view> PartitionFieldsOf(bson::View options);
std::optional<expr::TimeUnit> UnitOf(bson::View options);

// A number as it is, or a date as milliseconds.
expr::Number AsCoordinate(bson::Value value);
// With a unit, `coordinate` is that of a date, and `amount` is whole.
expr::Number Advance(const expr::Number& coordinate, const expr::Number& amount,
                     std::optional<expr::TimeUnit> unit);

}  // namespace underway::aggregate
