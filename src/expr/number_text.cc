#include "expr/number_text.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

namespace underway::expr {
namespace {

using bson::Type;

template <class T>
std::optional<Number> ParseAs(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

// The decimal parser turns a number out of range into an infinity or a zero.
std::optional<Number> ParseDecimal(std::string_view text) {
  const std::optional<bson::Decimal> number = bson::Decimal::FromString(text);
  if (!number || (number->is_infinite() && text.find_first_of("iI") == text.npos)) return {};
  if (number->is_zero() && text.find_first_of("123456789") < text.find_first_of("eE")) return {};
  return *number;
}

}  // namespace

std::string FormatNumber(const Number& number) {
  if (number.IsInteger()) return std::to_string(number.AsInteger());
  if (number.is(Type::kDecimal) || !std::isfinite(number.ToDouble())) {
    return number.ToDecimal().ToString();
  }
  return fmt::format("{}", number.ToDouble());
}

std::optional<Number> ParseNumber(std::string_view text, Type type) {
  if (type == Type::kInt32) return ParseAs<int32_t>(text);
  if (type == Type::kInt64) return ParseAs<int64_t>(text);
  return type == Type::kDouble ? ParseAs<double>(text) : ParseDecimal(text);
}

}  // namespace underway::expr
