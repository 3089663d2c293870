// $convert, its shorthands, and questions about types.
#include <charconv>
#include <cmath>

#include "bson/fields.h"
#include "expr/date_text.h"
#include "expr/function.h"
#include "expr/number_text.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

constexpr size_t kObjectIdBytes = 12;

// The conversions return a missing value when they cannot be done.

std::optional<Number> ChangeType(const Number& number, Type type) {
  if (type == Type::kDecimal) return number.ToDecimal();
  if (type == Type::kDouble) {
    const double result = number.ToDouble();
    const bool out_of_range = number.is(Type::kDecimal) && number.ToDecimal().is_finite() &&
                              (std::isinf(result) || (result == 0 && !number.IsZero()));
    return out_of_range ? std::nullopt : std::optional<Number>(result);
  }
  const std::optional<int64_t> whole = number.Truncate();
  if (!whole) return std::nullopt;
  const Number result = Number::Integer(*whole, type == Type::kInt64);
  return result.is(type) ? std::optional(result) : std::nullopt;
}

Value ToNumber(Value input, Type type, Arena& arena) {
  std::optional<Number> result;
  if (input.IsNumber()) result = ChangeType(Number(input), type);
  if (input.is(Type::kBool)) result = ChangeType(input.AsBool() ? 1 : 0, type);
  if (input.is(Type::kDate) && type != Type::kInt32) result = ChangeType(input.AsDate(), type);
  if (input.is(Type::kString)) result = ParseNumber(input.AsString(), type);
  return result ? arena.Make(*result) : Value();
}

Value ToText(Value input, Arena& arena) {
  if (input.IsNumber()) return arena.String(FormatNumber(Number(input)));
  if (input.is(Type::kBool)) return arena.String(input.AsBool() ? "true" : "false");
  if (input.is(Type::kDate)) return arena.String(FormatDate(input.AsDate(), kIsoFormat, {}));
  if (input.is(Type::kObjectId)) return arena.String(Hex(input.bytes()));
  if (input.is(Type::kSymbol) || input.is(Type::kCode)) return {Type::kString, input.bytes()};
  return {};
}

Value ToDate(Value input, Arena& arena) {
  std::optional<int64_t> date = DateOf(input);
  if (input.IsNumber() && !input.is(Type::kInt32)) date = Number(input).Truncate();
  if (input.is(Type::kString)) date = ParseDate(input.AsString(), std::nullopt, std::nullopt);
  return date ? arena.Date(*date) : Value();
}

Value ToObjectId(Value input, Arena& arena) {
  if (!input.is(Type::kString) || input.AsString().size() != 2 * kObjectIdBytes) return {};
  std::string bytes;
  for (const char* at = input.AsString().data(); bytes.size() < kObjectIdBytes; at += 2) {
    uint8_t byte = 0;
    if (std::from_chars(at, at + 2, byte, 16).ptr != at + 2) return {};
    bytes += static_cast<char>(byte);
  }
  return arena.Copy({Type::kObjectId, bytes});
}

Value TryConvert(Value input, Type type, Arena& arena) {
  switch (type) {
    case Type::kBool:
      return Bool(bson::IsTruthy(input));
    case Type::kInt32:
    case Type::kInt64:
    case Type::kDouble:
    case Type::kDecimal:
      return ToNumber(input, type, arena);
    case Type::kString:
      return input.is(type) ? input : ToText(input, arena);
    case Type::kDate:
      return ToDate(input, arena);
    case Type::kObjectId:
      return input.is(type) ? input : ToObjectId(input, arena);
    default:
      return {};
  }
}

[[noreturn]] void CannotConvert(const Call& call, Value input, Type type) {
  Fail(Code::kConversionFailure, "{} cannot convert this {} to {}", call.name(),
       bson::TypeName(input.type()), bson::TypeName(type));
}

template <Type kType>
Value ConvertTo(const Call& call) {
  const Value input = call[0];
  if (input.IsNullish()) return Value::Null();
  const Value result = TryConvert(input, kType, call.arena());
  if (result.missing()) CannotConvert(call, input, kType);
  return result;
}

Type TargetType(const Call& call, Value target) {
  for (int number = -1; number <= static_cast<int>(Type::kMaxKey); ++number) {
    const auto type = static_cast<Type>(number);
    const bool bound = type == Type::kMinKey || type == Type::kMaxKey;
    if (type == Type::kMissing || (type > Type::kDecimal && !bound)) continue;
    if (target.is(Type::kString) ? target.AsString() == bson::TypeName(type)
                                 : bson::ExactInteger(target) == number) {
      return type;
    }
  }
  call.Reject(static_cast<int>(target.is(Type::kString) ? Code::kBadValue : Code::kFailedToParse),
              "the name or number of a type", target);
}

Value Convert(const Call& call) {
  enum { kInput, kTo, kOnError, kOnNull };
  const Value input = call[kInput];
  const Value target = call[kTo];
  const Type type = target.IsNullish() ? Type::kMissing : TargetType(call, target);
  if (input.IsNullish()) return call.has(kOnNull) ? call[kOnNull] : Value::Null();
  if (target.IsNullish()) return Value::Null();
  const Value result = TryConvert(input, type, call.arena());
  if (!result.missing()) return result;
  if (!call.has(kOnError)) CannotConvert(call, input, type);
  return call[kOnError];
}

constexpr Function kFunctions[] = {
    Named("$convert", Convert, 2, "input to onError onNull"),
    {"$toBool", ConvertTo<Type::kBool>},
    {"$toInt", ConvertTo<Type::kInt32>},
    {"$toLong", ConvertTo<Type::kInt64>},
    {"$toDouble", ConvertTo<Type::kDouble>},
    {"$toDecimal", ConvertTo<Type::kDecimal>},
    {"$toString", ConvertTo<Type::kString>},
    {"$toDate", ConvertTo<Type::kDate>},
    {"$toObjectId", ConvertTo<Type::kObjectId>},
    {"$type", [](const Call& call) { return call.arena().String(bson::TypeName(call[0].type())); }},
    {"$isNumber", [](const Call& call) { return Bool(call[0].IsNumber()); }},
};

}  // namespace

std::span<const Function> ConversionFunctions() { return kFunctions; }

}  // namespace underway::expr
