#include "filter/operands.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "collation/collator.h"
#include "expr/number.h"
#include "filter/filter.h"

namespace underway::filter {
namespace {

using bson::Type;
using bson::Value;

constexpr size_t kMaxBitPositions = 1 << 16;

bool IsTypeCode(int64_t code) {
  return code == -1 || code == static_cast<int64_t>(Type::kMaxKey) ||
         (code >= 1 && code <= static_cast<int64_t>(Type::kDecimal));
}

void AddTypeAlias(Compiled& compiled, std::string_view alias) {
  bool known = false;
  for (size_t code = 0; code < compiled.types.size(); ++code) {
    if (!IsTypeCode(static_cast<int8_t>(code))) continue;
    const auto type = static_cast<Type>(code);
    if (alias == "number" ? RankOf(type) == bson::Rank::kNumber : TypeName(type) == alias) {
      compiled.types.set(code);
      known = true;
    }
  }
  if (!known) Fail(Code::kBadValue, "Unknown type name alias: {}", alias);
}

void AddType(Compiled& compiled, Value type) {
  if (type.is(Type::kString)) return AddTypeAlias(compiled, type.AsString());
  if (!type.IsNumber()) {
    Fail(Code::kTypeMismatch, "type must be represented as a number or a string");
  }
  const std::optional<int64_t> code = bson::ExactInteger(type);
  if (!code || !IsTypeCode(*code)) {
    Fail(Code::kBadValue, "Invalid numerical type code: {}", bson::ToJson(type));
  }
  compiled.types.set(static_cast<uint8_t>(*code));
}

void AddBits(Compiled& compiled, std::string_view mask) {
  for (size_t bit = 0; bit < 8 * mask.size() && compiled.bits.size() <= kMaxBitPositions; ++bit) {
    if ((mask[bit / 8] >> bit % 8 & 1) != 0) compiled.bits.push_back(bit);
  }
}

Pattern MakePattern(std::string_view text, std::string_view options) {
  if (text.find('\0') != std::string_view::npos) {
    Fail(Code::kBadValue, "Regular expression cannot contain an embedded null byte");
  }
  return {text, options, expr::Regex(text, options)};
}

}  // namespace

std::optional<int64_t> Truncate(Value value) {
  return value.IsNumber() ? expr::Number(value).Truncate() : std::nullopt;
}

Compiled CompileRegex(std::string_view text, std::string_view options) {
  return {.patterns = {MakePattern(text, options)}};
}

Compiled CompileRegexOperator(Value regex, Value given) {
  if (!given.missing() && !given.is(Type::kString)) {
    Fail(Code::kBadValue, "$options has to be a string");
  }
  const std::string_view options = given.missing() ? "" : given.AsString();
  if (regex.is(Type::kString)) return CompileRegex(regex.AsString(), options);
  if (!regex.is(Type::kRegex)) Fail(Code::kBadValue, "$regex has to be a string");
  if (!options.empty() && !regex.RegexOptions().empty()) {
    Fail(Code{51075}, "options set in both $regex and $options");
  }
  return CompileRegex(regex.RegexPattern(), options.empty() ? regex.RegexOptions() : options);
}

Compiled CompileIn(const bson::Element& operand) {
  if (!operand.value.is(Type::kArray)) Fail(Code::kBadValue, "{} needs an array", operand.name);
  Compiled compiled;
  for (const auto& [index, value] : operand.value.AsView()) {
    if (IsOperatorDocument(value)) Fail(Code::kBadValue, "cannot nest $ under {}", operand.name);
    if (value.is(Type::kUndefined)) Fail(Code::kBadValue, "cannot compare to undefined");
    if (value.is(Type::kRegex)) {
      compiled.patterns.push_back(MakePattern(value.RegexPattern(), value.RegexOptions()));
    } else {
      compiled.values.push_back(value);
    }
  }
  SortValues(compiled, nullptr);
  return compiled;
}

void SortValues(Compiled& list, const collation::Collator* collator) {
  const collation::Less less{collator};
  if (std::ranges::adjacent_find(list.values, std::not_fn(less)) == list.values.end()) return;
  std::ranges::sort(list.values, less);
  const auto repeats = std::ranges::unique(list.values, std::not_fn(less));
  list.values.erase(repeats.begin(), repeats.end());
}

Compiled CompileType(const bson::Element& operand) {
  Compiled compiled;
  if (operand.value.is(Type::kArray)) {
    for (const bson::Element& type : operand.value.AsView()) AddType(compiled, type.value);
  } else {
    AddType(compiled, operand.value);
  }
  if (compiled.types.none()) Fail(Code::kFailedToParse, "$type must match at least one type");
  return compiled;
}

Compiled CompileSize(const bson::Element& operand) {
  const std::optional<int64_t> size = bson::ExactInteger(operand.value);
  if (!size || *size < 0) Fail(Code::kBadValue, "$size needs a whole number that is not negative");
  return {.number = *size};
}

Compiled CompileMod(const bson::Element& operand) {
  if (!operand.value.is(Type::kArray) || operand.value.AsView().Count() != 2) {
    Fail(Code::kBadValue, "malformed $mod: it needs an array of a divisor and a remainder");
  }
  auto element = operand.value.AsView().begin();
  const std::optional<int64_t> divisor = Truncate(element->value);
  const std::optional<int64_t> remainder = Truncate((++element)->value);
  if (!divisor || !remainder) {
    Fail(Code::kBadValue, "malformed $mod: it needs numbers that fit a 64-bit integer");
  }
  if (*divisor == 0) Fail(Code::kBadValue, "the divisor of $mod cannot be 0");
  return {.number = *divisor, .remainder = *remainder};
}

Compiled CompileBits(const bson::Element& operand) {
  Compiled compiled;
  if (operand.value.is(Type::kArray)) {
    for (const bson::Element& element : operand.value.AsView()) {
      const int64_t bit = bson::ExactInteger(element.value).value_or(-1);
      if (bit < 0 || !std::in_range<int32_t>(bit)) {
        Fail(Code::kBadValue, "{} takes positions that are 32-bit integers from 0", operand.name);
      }
      compiled.bits.push_back(bit);
    }
  } else if (operand.value.is(Type::kBinary)) {
    AddBits(compiled, operand.value.AsBinary());
  } else {
    const int64_t mask = bson::ExactInteger(operand.value).value_or(-1);
    if (mask < 0) {
      Fail(operand.value.IsNumber() ? Code::kFailedToParse : Code::kBadValue,
           "{} takes an array, binary data or a whole number that is not negative", operand.name);
    }
    AddBits(compiled, bson::OwnedValue::Int64(mask).value().bytes());
  }
  if (compiled.bits.size() > kMaxBitPositions) {
    Fail(Code::kBadValue, "{} takes at most {} bits", operand.name, kMaxBitPositions);
  }
  return compiled;
}

}  // namespace underway::filter
