// Checks and compiles the operands of filter operators. Each function throws for a bad operand.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "bson/value.h"
#include "filter/node.h"

namespace underway::filter {

// The whole part of a number, if it is finite and fits.
std::optional<int64_t> Truncate(bson::Value value);

Compiled CompileRegex(std::string_view text, std::string_view options);
// From the values of $regex and $options, which may be missing.
Compiled CompileRegexOperator(bson::Value regex, bson::Value given);

// `operand` is named after its operator.
Compiled CompileIn(const bson::Element& operand);
Compiled CompileType(const bson::Element& operand);
Compiled CompileSize(const bson::Element& operand);
Compiled CompileMod(const bson::Element& operand);
Compiled CompileBits(const bson::Element& operand);

// Puts the values of a $in in order, and keeps one of those that are equal.
void SortValues(Compiled& list, const collation::Collator* collator);

}  // namespace underway::filter
