#include "support/random_bson.h"

#include <fmt/core.h>

#include <bit>
#include <cmath>

#include "bson/builder.h"
#include "bson/decimal.h"
#include "bson/json.h"

namespace underway::test {

using bson::Decimal;
using bson::OwnedValue;
using bson::Type;

OwnedValue JsonValue(std::string_view json) {
  return OwnedValue(bson::FromJson(fmt::format(R"({{"v": {}}})", json))["v"]);
}

std::string RandomBson::Text() {
  std::string text;
  for (int n = Below(4); n > 0; --n) text.push_back(Pick({'\0', '\1', '\2', 'a', 'b', '\xff'}));
  return text;
}

int64_t RandomBson::Integer() {
  const uint64_t magnitude = OneIn(2) ? Bits() >> Below(64) : (1ULL << Below(64)) + Below(3) - 1;
  return static_cast<int64_t>(OneIn(2) ? -magnitude : magnitude);
}

OwnedValue RandomBson::AnyDecimal() {
  if (OneIn(8)) return Decimal::FromBits(Bits(), Bits()).ToValue();
  Decimal::Coefficient coefficient = 0;
  for (int n = Below(Decimal::kDigits + 1); n > 0; --n) {
    coefficient = coefficient * 10 + Pick({0, 0, 9, Below(10)});
  }
  const int exponent = Pick({-Below(36), -Below(4), Below(700) - 360, Decimal::kMinExponent,
                             Decimal::kMaxExponent - Below(2)});
  return Decimal::FromParts(OneIn(2), coefficient, exponent).ToValue();
}

OwnedValue RandomBson::Number() {
  switch (Below(6)) {
    case 0:
      return OwnedValue::Int32(static_cast<int32_t>(Integer()));
    case 1:
      return OwnedValue::Int64(Integer());
    case 2:
      return OwnedValue::Double(std::ldexp(static_cast<double>(Integer()), -Below(8)));
    case 3:
      return OwnedValue::Double(
          Pick({std::bit_cast<double>(Bits()), std::bit_cast<double>(Bits() >> Below(64)), -0.0,
                HUGE_VAL, -HUGE_VAL, std::nan("")}));
    default:
      return AnyDecimal();
  }
}

OwnedValue RandomBson::Near(bson::Value number) {
  const Decimal decimal = number.is(Type::kDouble) ? Decimal::FromDouble(number.AsDouble())
                                                   : Decimal::FromValue(number);
  switch (Below(5)) {
    case 0:
      return OwnedValue::Double(decimal.ToDouble());
    case 1:
      return OwnedValue::Double(std::nextafter(decimal.ToDouble(), Pick({HUGE_VAL, -HUGE_VAL})));
    case 2:
      return OwnedValue::Int64(decimal.ToInt64().value_or(INT64_MAX));
    case 3:
      return (decimal + decimal * Decimal::FromParts(OneIn(2), 1, -33)).ToValue();
    default:
      return (decimal * Decimal::FromParts(false, 100, -2)).ToValue();
  }
}

OwnedValue RandomBson::Container(Type type, int depth) {
  bson::Builder fields;
  for (int n = Below(3); n > 0; --n) {
    const OwnedValue value = OneIn(2) ? OwnedValue::Int32(Below(2)) : Any(depth - 1);
    if (type == Type::kArray) {
      fields.Push(value.value());
    } else {
      fields.Add(Pick<std::string_view>({"", "a", "ab", "b", "\1"}), value.value());
    }
  }
  return {type, fields.FinishBytes()};
}

OwnedValue RandomBson::Rare() {
  const std::string text(OwnedValue::String(Text()).value().bytes());
  switch (Below(6)) {
    case 0:
      return {Pick({Type::kMinKey, Type::kMaxKey, Type::kUndefined, Type::kNull}), ""};
    case 1:
      return {Pick({Type::kSymbol, Type::kCode}), text};
    case 2:
      return {Type::kDbPointer, text + std::string(12, Pick({'\0', '\xff'}))};
    case 3:
      return {Type::kRegex, fmt::format("{0}{2}{1}{2}", Pick({"", "a", "a\1", "ab"}),
                                        Pick({"", "i", "im"}), '\0')};
    case 4: {
      const OwnedValue scope = Container(Type::kDocument, 1);
      std::string bytes;
      PutFixed(bytes, static_cast<uint32_t>(4 + text.size() + scope.value().bytes().size()));
      return {Type::kCodeWithScope, bytes.append(text).append(scope.value().bytes())};
    }
    default:
      return {Type::kTimestamp, std::string(OwnedValue::Int64(Integer()).value().bytes())};
  }
}

OwnedValue RandomBson::Any(int depth) {
  switch (Below(depth > 0 ? 10 : 8)) {
    case 0:
      return OwnedValue::String(Text());
    case 1:
      return OwnedValue::Date(Integer());
    case 2:
      return OwnedValue::Bool(OneIn(2));
    case 3:
      return {Type::kObjectId, (Text() + std::string(12, Pick({'\0', '\xff'}))).substr(0, 12)};
    case 4: {
      const std::string bytes = Text() + std::string(Pick({0, 0, 253}), 'x');
      const bson::Binary binary{bytes, Pick<uint8_t>({0, 5, 128})};
      return OwnedValue(bson::Builder().Add("v", binary).Finish()["v"]);
    }
    case 5:
    case 6:
      return Rare();
    case 7:
      return Number();
    default:
      return Container(Pick({Type::kDocument, Type::kArray}), depth);
  }
}

}  // namespace underway::test
