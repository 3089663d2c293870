#include "bson/decimal.h"

// The configuration must come first.
// clang-format off
#include <bid_conf.h>
#include <bid_functions.h>
// clang-format on
#include <bson/bson.h>
#include <fmt/core.h>
#include <algorithm>

#include <cmath>

namespace underway::bson {
namespace {

constexpr int kExponentShift = 49;
constexpr uint64_t kExponentMask = 0x3fff;

constexpr Decimal::Coefficient PowerOfTen(int exponent) {
  Decimal::Coefficient power = 1;
  for (int i = 0; i < exponent; ++i) power *= 10;
  return power;
}

BID_UINT128 In(Decimal value) { return {{value.low(), value.high()}}; }
Decimal Out(BID_UINT128 value) { return Decimal::FromBits(value.w[0], value.w[1]); }
_IDEC_round Mode(Decimal::Rounding rounding) { return static_cast<_IDEC_round>(rounding); }

template <class Function>
Decimal Arithmetic(Function function, Decimal a, Decimal b) {
  _IDEC_flags flags = 0;
  return Out(function(In(a), In(b), BID_ROUNDING_TO_NEAREST, &flags));
}

// In this form the coefficient is at least 2^113, which the standard reads as zero.
bool HasLongCoefficient(uint64_t high) { return (high >> 61 & 3) == 3; }

int CountDigits(Decimal::Coefficient coefficient) {
  int digits = 1;
  for (Decimal::Coefficient limit = 10; coefficient >= limit; limit *= 10) ++digits;
  return digits;
}

bool TakeOneOf(std::string_view& text, std::string_view characters) {
  if (text.empty() || characters.find(text.front()) == std::string_view::npos) return false;
  text.remove_prefix(1);
  return true;
}

size_t TakeDigits(std::string_view& text) {
  size_t count = 0;
  while (TakeOneOf(text, "0123456789")) ++count;
  return count;
}

bool IsWord(std::string_view text, std::string_view word) {
  return text.size() == word.size() && strncasecmp(text.data(), word.data(), word.size()) == 0;
}

// The library reads any text as some number, so the syntax is checked here.
bool IsNumeral(std::string_view text) {
  TakeOneOf(text, "+-");
  if (IsWord(text, "nan") || IsWord(text, "inf") || IsWord(text, "infinity")) return true;
  size_t digits = TakeDigits(text);
  if (TakeOneOf(text, ".")) digits += TakeDigits(text);
  if (digits == 0) return false;
  if (TakeOneOf(text, "eE")) {
    TakeOneOf(text, "+-");
    if (TakeDigits(text) == 0) return false;
  }
  return text.empty();
}

// The library reads past its buffer on a long numeral. Digits beyond these only break a tie.
std::string Shortened(std::string_view numeral) {
  constexpr size_t kKeptDigits = Decimal::kDigits + 2;
  constexpr int64_t kFarExponent = 1'000'000'000;
  if (numeral.size() <= kKeptDigits) return std::string(numeral);
  const size_t end = std::min(numeral.find_first_of("eE"), numeral.size());
  int64_t exponent = 0;
  if (end != numeral.size()) {
    exponent =
        std::clamp<int64_t>(std::strtoll(std::string(numeral.substr(end + 1)).c_str(), nullptr, 10),
                            -kFarExponent, kFarExponent);
  }
  std::string digits;
  bool fraction = false;
  for (const char c : numeral.substr(0, end)) {
    fraction = fraction || c == '.';
    if (c < '0' || c > '9') continue;
    if (fraction) --exponent;
    if (digits.size() == kKeptDigits) {
      ++exponent;
      if (c != '0') digits.back() = '1';
    } else if (c != '0' || !digits.empty()) {
      digits += c;
    }
  }
  constexpr int64_t kPastRange = 9999;
  return fmt::format("{}{}E{}", numeral.starts_with('-') ? "-" : "", digits.empty() ? "0" : digits,
                     std::clamp(exponent, -kPastRange, kPastRange));
}

}  // namespace

Decimal Decimal::FromParts(bool negative, Coefficient coefficient, int exponent) {
  CHECK(coefficient < PowerOfTen(kDigits) && exponent >= kMinExponent && exponent <= kMaxExponent);
  const auto biased = static_cast<uint64_t>(exponent - kMinExponent);
  const auto high = static_cast<uint64_t>(coefficient >> 64) | biased << kExponentShift;
  return {static_cast<uint64_t>(coefficient), negative ? high | kSignBit : high};
}

Decimal Decimal::FromInt(int64_t value) { return Out(bid128_from_int64(value)); }

Decimal Decimal::FromDouble(double value) {
  _IDEC_flags flags = 0;
  return Out(binary64_to_bid128(value, BID_ROUNDING_TO_NEAREST, &flags));
}

Decimal Decimal::FromDouble15(double value) {
  constexpr int kKept = 15;
  const Decimal nearest = FromDouble(value);
  if (value == 0 || !std::isfinite(value)) return nearest;
  const int exponent = nearest.exponent() + CountDigits(nearest.coefficient()) - kKept;
  const Decimal rounded = nearest.Quantize(exponent);
  // Rounding up can carry into a sixteenth digit.
  return rounded.coefficient() < PowerOfTen(kKept) ? rounded : nearest.Quantize(exponent + 1);
}

Decimal Decimal::FromValue(Value number) {
  switch (number.type()) {
    case Type::kInt32:
      return FromInt(number.AsInt32());
    case Type::kInt64:
      return FromInt(number.AsInt64());
    case Type::kDouble:
      return FromDouble15(number.AsDouble());
    default:
      CHECK(number.is(Type::kDecimal));
      return {Load<uint64_t>(number.bytes().data()), Load<uint64_t>(number.bytes().data() + 8)};
  }
}

std::optional<Decimal> Decimal::FromString(std::string_view text) {
  if (!IsNumeral(text)) return std::nullopt;
  std::string terminated = Shortened(text);
  _IDEC_flags flags = 0;
  return Out(bid128_from_string(terminated.data(), BID_ROUNDING_TO_NEAREST, &flags));
}

Decimal Decimal::NaN() { return {0, uint64_t{0x1f} << 58}; }

Decimal Decimal::Infinity(bool negative) {
  const Decimal infinity(0, uint64_t{0x1e} << 58);
  return negative ? -infinity : infinity;
}

OwnedValue Decimal::ToValue() const {
  std::string bytes;
  PutFixed(bytes, low_);
  PutFixed(bytes, high_);
  return {Type::kDecimal, std::move(bytes)};
}

Decimal::Coefficient Decimal::coefficient() const {
  constexpr Coefficient kLimit = PowerOfTen(kDigits);
  if (HasLongCoefficient(high_)) return 0;
  const uint64_t top = high_ & ((uint64_t{1} << kExponentShift) - 1);
  const Coefficient value = Coefficient{top} << 64 | low_;
  return value < kLimit ? value : 0;
}

int Decimal::exponent() const {
  const int shift = HasLongCoefficient(high_) ? kExponentShift - 2 : kExponentShift;
  return static_cast<int>(high_ >> shift & kExponentMask) + kMinExponent;
}

double Decimal::ToDouble(Rounding rounding, bool* exact) const {
  _IDEC_flags flags = 0;
  const double result = bid128_to_binary64(In(*this), Mode(rounding), &flags);
  if (exact != nullptr) *exact = (flags & BID_INEXACT_EXCEPTION) == 0;
  return result;
}

std::optional<int64_t> Decimal::ToInt64(Rounding rounding, bool* exact) const {
  _IDEC_flags flags = 0;
  BID_UINT128 value = In(*this);
  if (rounding != Rounding::kTowardZero) {
    value = bid128_round_integral_exact(value, Mode(rounding), &flags);
  }
  const int64_t result = bid128_to_int64_xint(value, &flags);
  if (exact != nullptr) *exact = (flags & (BID_INEXACT_EXCEPTION | BID_INVALID_EXCEPTION)) == 0;
  if ((flags & BID_INVALID_EXCEPTION) != 0) return std::nullopt;
  return result;
}

std::string Decimal::ToString() const {
  const bson_decimal128_t value{.low = low_, .high = high_};
  char text[BSON_DECIMAL128_STRING];
  bson_decimal128_to_string(&value, text);
  return text;
}

Decimal operator+(Decimal a, Decimal b) { return Arithmetic(bid128_add, a, b); }
Decimal operator-(Decimal a, Decimal b) { return Arithmetic(bid128_sub, a, b); }
Decimal operator*(Decimal a, Decimal b) { return Arithmetic(bid128_mul, a, b); }
Decimal operator/(Decimal a, Decimal b) { return Arithmetic(bid128_div, a, b); }

Decimal Decimal::Mod(Decimal divisor) const {
  _IDEC_flags flags = 0;
  return Out(bid128_fmod(In(*this), In(divisor), &flags));
}

Decimal Decimal::Quantize(int exponent, Rounding rounding) const {
  _IDEC_flags flags = 0;
  return Out(bid128_quantize(In(*this), In(FromParts(false, 1, exponent)), Mode(rounding), &flags));
}

int Decimal::CompareTo(Decimal other) const {
  if (is_nan() || other.is_nan()) return int{other.is_nan()} - int{is_nan()};
  _IDEC_flags flags = 0;
  if (bid128_quiet_less(In(*this), In(other), &flags) != 0) return -1;
  return bid128_quiet_equal(In(*this), In(other), &flags) != 0 ? 0 : 1;
}

int Decimal::CompareTo(double other) const {
  if (is_nan() || std::isnan(other)) return int{std::isnan(other)} - int{is_nan()};
  // No double lies between this number and the greatest double at or below it.
  bool exact = false;
  const double below = ToDouble(Rounding::kDown, &exact);
  if (below < other) return -1;
  return below == other && exact ? 0 : 1;
}

}  // namespace underway::bson
