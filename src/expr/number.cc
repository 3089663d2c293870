#include "expr/number.h"

#include <functional>

namespace underway::expr {
namespace {

using bson::Type;

template <class Operator>
Number Combine(const Number& a, const Number& b, Operator combine) {
  const Type type = WiderType(a, b);
  if (type == Type::kDecimal) return combine(a.ToDecimal(), b.ToDecimal());
  if (type != Type::kDouble) {
    const __int128 exact = combine(__int128{a.AsInteger()}, __int128{b.AsInteger()});
    if (exact == static_cast<int64_t>(exact)) return Number::Integer(exact, type == Type::kInt64);
  }
  return combine(a.ToDouble(), b.ToDouble());
}

}  // namespace

Number Number::Integer(__int128 value, bool wide) {
  if (!wide && value == static_cast<int32_t>(value)) return static_cast<int32_t>(value);
  if (value == static_cast<int64_t>(value)) return static_cast<int64_t>(value);
  return static_cast<double>(value);
}

bool Number::IsZero() const { return is(Type::kDecimal) ? ToDecimal().is_zero() : ToDouble() == 0; }

double Number::ToDouble() const {
  if (IsInteger()) return static_cast<double>(AsInteger());
  return is(Type::kDouble) ? Load<double>(bytes_) : ToDecimal().ToDouble();
}

std::optional<int64_t> Number::Truncate() const {
  if (IsInteger()) return AsInteger();
  if (is(Type::kDecimal)) return ToDecimal().ToInt64();
  const double number = ToDouble();
  if (number >= -0x1p63 && number < 0x1p63) return static_cast<int64_t>(number);
  return std::nullopt;
}

Type WiderType(const Number& a, const Number& b) {
  for (const Type type : {Type::kDecimal, Type::kDouble, Type::kInt64}) {
    if (a.is(type) || b.is(type)) return type;
  }
  return Type::kInt32;
}

Number operator+(const Number& a, const Number& b) { return Combine(a, b, std::plus()); }
Number operator-(const Number& a, const Number& b) { return Combine(a, b, std::minus()); }
Number operator*(const Number& a, const Number& b) { return Combine(a, b, std::multiplies()); }

Number operator/(const Number& a, const Number& b) {
  if (WiderType(a, b) == Type::kDecimal) return a.ToDecimal() / b.ToDecimal();
  return a.ToDouble() / b.ToDouble();
}

}  // namespace underway::expr
