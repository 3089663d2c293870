// Arithmetic, and the accumulators that also work as expressions.
#include <cmath>
#include <random>

#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/decimal_math.h"
#include "expr/function.h"
#include "expr/sum.h"

namespace underway::expr {
namespace {

using bson::Decimal;
using bson::Type;
using bson::Value;
using Rounding = Decimal::Rounding;

constexpr int kTypeMismatch = static_cast<int>(Code::kTypeMismatch);

Value ShiftDate(const Call& call, int64_t date, const Number& millis, int sign) {
  std::optional<int64_t> whole = millis.Truncate();
  if (millis.is(Type::kDouble)) whole = Number(std::round(millis.ToDouble())).Truncate();
  if (millis.is(Type::kDecimal)) whole = millis.ToDecimal().ToInt64(Rounding::kHalfEven);
  if (!whole || (sign > 0 ? __builtin_add_overflow(date, *whole, &date)
                          : __builtin_sub_overflow(date, *whole, &date))) {
    Fail(Code::kOverflow, "the date overflows in {}", call.name());
  }
  return call.arena().Date(date);
}

// A total that passed through 64 bits on its way narrows again if no operand was that wide.
Value Narrowed(const Call& call, const Number& total, bool wide) {
  return call.Make(total.IsInteger() ? Number::Integer(total.AsInteger(), wide) : total);
}

Value Add(const Call& call) {
  Number total = 0;
  bool wide = false;
  std::optional<int64_t> date;
  for (size_t i = 0; i < call.size(); ++i) {
    const Value operand = call[i];
    if (operand.IsNullish()) return Value::Null();
    if (operand.is(Type::kDate)) {
      if (date) Fail(Code{16612}, "$add takes at most one date");
      date = operand.AsDate();
      continue;
    }
    const Number number = call.ToNumber(operand, kTypeMismatch);
    total = i == 0 ? number : total + number;
    wide |= operand.is(Type::kInt64);
  }
  return date ? ShiftDate(call, *date, total, 1) : Narrowed(call, total, wide);
}

Value Multiply(const Call& call) {
  Number total = 1;
  bool wide = false;
  for (size_t i = 0; i < call.size(); ++i) {
    const Value operand = call[i];
    if (operand.IsNullish()) return Value::Null();
    total = total * call.ToNumber(operand, kTypeMismatch);
    wide |= operand.is(Type::kInt64);
  }
  return Narrowed(call, total, wide);
}

Value Subtract(const Call& call) {
  const Value left = call[0];
  const Value right = call[1];
  if (left.IsNullish() || right.IsNullish()) return Value::Null();
  if (!left.is(Type::kDate)) {
    return call.Make(call.ToNumber(left, kTypeMismatch) - call.ToNumber(right, kTypeMismatch));
  }
  if (right.is(Type::kDate)) return call.Make(Number(left.AsDate()) - Number(right.AsDate()));
  return ShiftDate(call, left.AsDate(), call.ToNumber(right, kTypeMismatch), -1);
}

template <Number (*kCompute)(const Number&), int kCode = 28765>
Value Unary(const Call& call) {
  const Value operand = call[0];
  return operand.IsNullish() ? Value::Null() : call.Make(kCompute(call.ToNumber(operand, kCode)));
}

template <Number (*kCompute)(const Number&, const Number&), int kLeftCode, int kRightCode>
Value Binary(const Call& call) {
  const Value left = call[0];
  const Value right = call[1];
  if (left.IsNullish() || right.IsNullish()) return Value::Null();
  const Number first = call.ToNumber(left, kLeftCode);
  return call.Make(kCompute(first, call.ToNumber(right, kRightCode)));
}

// -1, 0 or 1. NaN counts as positive, so that it passes checks of a function's domain.
int Sign(const Number& number) {
  return bson::IsNaN(number.value()) ? 1 : bson::Compare(number.value(), Number(0).value());
}

Number Divide(const Number& a, const Number& b) {
  if (b.IsZero()) Fail(Code::kBadValue, "$divide cannot divide by zero");
  return a / b;
}

Number Mod(const Number& a, const Number& b) {
  if (b.IsZero()) Fail(Code{16610}, "$mod cannot divide by zero");
  const Type type = WiderType(a, b);
  if (type == Type::kDecimal) return a.ToDecimal().Mod(b.ToDecimal());
  if (type == Type::kDouble) return std::fmod(a.ToDouble(), b.ToDouble());
  return Number::Integer(__int128{a.AsInteger()} % b.AsInteger(), type == Type::kInt64);
}

std::optional<int64_t> IntegerPower(int64_t base, int64_t exponent) {
  if (base == 1 || base == -1) return exponent % 2 == 0 ? 1 : base;
  if (exponent < 0) return std::nullopt;
  int64_t power = 1;
  for (; exponent > 0 && power != 0; --exponent) {
    if (__builtin_mul_overflow(power, base, &power)) return std::nullopt;
  }
  return power;
}

Number Pow(const Number& base, const Number& exponent) {
  if (base.IsZero() && Sign(exponent) < 0) {
    Fail(Code{28764}, "$pow cannot raise zero to a negative power");
  }
  const Type type = WiderType(base, exponent);
  if (type == Type::kDecimal) return DecimalPow(base.ToDecimal(), exponent.ToDecimal());
  if (type != Type::kDouble) {
    if (const auto power = IntegerPower(base.AsInteger(), exponent.AsInteger())) {
      return Number::Integer(*power, type == Type::kInt64);
    }
  }
  return std::pow(base.ToDouble(), exponent.ToDouble());
}

Number Abs(const Number& number) {
  if (number.is(Type::kDecimal)) return number.ToDecimal().Abs();
  if (number.is(Type::kDouble)) return std::fabs(number.ToDouble());
  const Number result = number.AsInteger() < 0 ? Number(0) - number : number;
  if (!result.IsInteger()) Fail(Code{28680}, "$abs of the least 64-bit integer overflows");
  return result;
}

template <Rounding kRounding>
Number Whole(const Number& number) {
  if (number.IsInteger()) return number;
  if (number.is(Type::kDouble)) {
    return kRounding == Rounding::kUp ? std::ceil(number.ToDouble())
                                      : std::floor(number.ToDouble());
  }
  const Decimal whole = number.ToDecimal().Quantize(0, kRounding);
  return whole.is_nan() ? number : whole;
}

Number Sqrt(const Number& number) {
  if (Sign(number) < 0) Fail(Code{28714}, "$sqrt needs a number that is not negative");
  if (number.is(Type::kDecimal)) return DecimalSqrt(number.ToDecimal());
  return std::sqrt(number.ToDouble());
}

Number Exp(const Number& number) {
  if (number.is(Type::kDecimal)) return DecimalExp(number.ToDecimal());
  return std::exp(number.ToDouble());
}

Number Ln(const Number& number) {
  if (Sign(number) <= 0) Fail(Code{28766}, "$ln needs a positive number");
  if (number.is(Type::kDecimal)) return DecimalLn(number.ToDecimal());
  return std::log(number.ToDouble());
}

Number Log10(const Number& number) {
  if (Sign(number) <= 0) Fail(Code{28761}, "$log10 needs a positive number");
  if (number.is(Type::kDecimal)) return DecimalLog10(number.ToDecimal());
  return std::log10(number.ToDouble());
}

Number Log(const Number& number, const Number& base) {
  if (Sign(number) <= 0) Fail(Code{28758}, "$log needs a positive number");
  if (Sign(base) <= 0 || (base - 1).IsZero()) {
    Fail(Code{28759}, "$log needs a positive base other than 1");
  }
  if (WiderType(number, base) != Type::kDecimal) return Ln(number) / Ln(base);
  return Ln(number.ToDecimal()) / Ln(base.ToDecimal());
}

// Doubles round by their exact decimal value, so 2.675, which lies just below, gives 2.67.
template <Rounding kRounding>
Value Round(const Call& call) {
  const Value operand = call[0];
  if (operand.IsNullish()) return Value::Null();
  const Number number = call.ToNumber(operand, 51081);
  int places = 0;
  if (call.has(1)) {
    const Value given = call[1];
    if (given.IsNullish()) return Value::Null();
    places = call.ToInt32(given, 51082);
    if (places < -20 || places > 100) call.Reject(51083, "from -20 to 100 places", given);
  }
  if (number.IsInteger() && places >= 0) return operand;
  const Decimal exact =
      number.is(Type::kDouble) ? Decimal::FromDouble(number.ToDouble()) : number.ToDecimal();
  const Decimal rounded = exact.Quantize(-places, kRounding);
  if (rounded.is_nan()) {  // There is nothing to round: a decimal gets as many zeros as fit.
    return call.Make(number.is(Type::kDecimal) ? exact + Decimal::FromParts(false, 0, -places)
                                               : number);
  }
  if (number.is(Type::kDecimal)) return call.Make(rounded);
  if (number.is(Type::kDouble)) return call.Make(rounded.ToDouble());
  const std::optional<int64_t> whole = rounded.ToInt64();
  if (!whole) Fail(Code{51080}, "the result of {} overflows", call.name());
  return call.Make(Number::Integer(*whole, number.is(Type::kInt64)));
}

// Visits the operands, or the elements of a lone operand that is an array.
template <class Visit>
void ForEachInput(const Call& call, Visit visit) {
  for (size_t i = 0; i < call.size(); ++i) {
    const Value operand = call[i];
    if (call.size() == 1 && operand.is(Type::kArray)) {
      for (const bson::Element& element : operand.AsView()) visit(element.value);
    } else {
      visit(operand);
    }
  }
}

template <bool kAverage>
Value Total(const Call& call) {
  Sum sum;
  ForEachInput(call, [&](Value value) { sum.Add(value); });
  if (!kAverage) return call.Make(sum.Total());
  return sum.count() == 0 ? Value::Null() : call.Make(sum.Average());
}

template <int kSign>
Value Extreme(const Call& call) {
  Value best;
  ForEachInput(call, [&](Value value) {
    if (!value.IsNullish() && (best.missing() || call.Compare(value, best) == kSign)) best = value;
  });
  return OrNull(best);
}

Value Rand(const Call& call) {
  thread_local std::mt19937_64 generator{std::random_device()()};
  return call.Make(static_cast<double>(generator() >> 11) * 0x1p-53);
}

constexpr Function kFunctions[] = {
    {"$add", Add, 0, kAnyNumber},
    {"$multiply", Multiply, 0, kAnyNumber},
    {"$subtract", Subtract, 2, 2},
    {"$divide", Binary<Divide, kTypeMismatch, kTypeMismatch>, 2, 2},
    {"$mod", Binary<Mod, 16611, 16611>, 2, 2},
    {"$pow", Binary<Pow, 28762, 28763>, 2, 2},
    {"$log", Binary<Log, 28756, 28757>, 2, 2},
    {"$abs", Unary<Abs>},
    {"$ceil", Unary<Whole<Rounding::kUp>>},
    {"$floor", Unary<Whole<Rounding::kDown>>},
    {"$sqrt", Unary<Sqrt>},
    {"$exp", Unary<Exp>},
    {"$ln", Unary<Ln>},
    {"$log10", Unary<Log10>},
    {"$round", Round<Rounding::kHalfEven>, 1, 2},
    {"$trunc", Round<Rounding::kTowardZero>, 1, 2},
    {"$sum", Total<false>, 0, kAnyNumber},
    {"$avg", Total<true>, 0, kAnyNumber},
    {"$min", Extreme<-1>, 0, kAnyNumber},
    {"$max", Extreme<1>, 0, kAnyNumber},
    {"$rand", Rand, 0, 0},
};

}  // namespace

std::span<const Function> ArithmeticFunctions() { return kFunctions; }

}  // namespace underway::expr
