#include "bson/fields.h"

#include <cmath>

#include "base/error.h"
#include "bson/decimal.h"

namespace underway::bson {
namespace {

[[noreturn]] void Mismatch(const Element& field, std::string_view expected) {
  if (field.value.missing()) Fail(Code{40414}, "the field '{}' is required", field.name);
  Fail(Code::kTypeMismatch, "the field '{}' must be {}, not {}", field.name, expected,
       TypeName(field.value.type()));
}

Value Expect(const Element& field, Type type, std::string_view expected) {
  if (!field.value.is(type)) Mismatch(field, expected);
  return field.value;
}

}  // namespace

std::optional<int64_t> ExactInteger(Value value) {
  switch (value.type()) {
    case Type::kInt32:
      return value.AsInt32();
    case Type::kInt64:
      return value.AsInt64();
    case Type::kDouble: {
      const double number = value.AsDouble();
      if (number != std::trunc(number) || number < -0x1p63 || number >= 0x1p63) return {};
      return static_cast<int64_t>(number);
    }
    case Type::kDecimal: {
      bool exact = false;
      const auto number = Decimal::FromValue(value).ToInt64(Decimal::Rounding::kTowardZero, &exact);
      return exact ? number : std::nullopt;
    }
    default:
      return {};
  }
}

bool IsTruthy(Value value) {
  if (value.is(Type::kBool)) return value.AsBool();
  if (value.IsNumber()) return ExactInteger(value) != 0;
  return !value.IsNullish();
}

int64_t ToInteger(const Element& field) {
  if (!field.value.IsNumber()) Mismatch(field, "a number");
  const auto number = ExactInteger(field.value);
  if (!number) Fail(Code::kBadValue, "the field '{}' must be a whole 64-bit number", field.name);
  return *number;
}

bool ToBool(const Element& field) {
  if (!field.value.is(Type::kBool) && !field.value.IsNumber()) Mismatch(field, "a boolean");
  return IsTruthy(field.value);
}

std::string_view ToString(const Element& field) {
  return Expect(field, Type::kString, "a string").AsString();
}

std::string_view ToBinary(const Element& field) {
  return Expect(field, Type::kBinary, "binary data").AsBinary();
}

View ToDocument(const Element& field) {
  return Expect(field, Type::kDocument, "a document").AsView();
}

View ToArray(const Element& field) { return Expect(field, Type::kArray, "an array").AsView(); }

}  // namespace underway::bson
