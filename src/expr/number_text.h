// Numbers to and from text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "expr/number.h"

namespace underway::expr {

// A double gets the fewest digits that read back the same.
std::string FormatNumber(const Number& number);

// Nothing unless all of `text` is a number in base 10 that `type` can hold.
std::optional<Number> ParseNumber(std::string_view text, bson::Type type);

}  // namespace underway::expr
