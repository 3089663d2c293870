#include "expr/sum.h"

#include <fmt/core.h>

#include <bit>
#include <cmath>
#include <limits>
#include <string>

namespace underway::expr {
namespace {

using bson::Decimal;
using bson::Type;

// Makes the exponent of every double's last bit positive. A multiple of 32.
constexpr int kExponentBias = 1088;

void AddBinary(WideNumber& total, double finite) {
  const auto bits = std::bit_cast<uint64_t>(finite);
  const auto field = static_cast<int>(bits >> 52 & 0x7ff);
  const uint64_t mantissa = (bits & ((uint64_t{1} << 52) - 1)) | uint64_t{field != 0} << 52;
  if (mantissa == 0) return;
  const int exponent = std::max(field, 1) - 1075 + kExponentBias;
  const __int128 amount = __int128{mantissa} << exponent % 32;
  total.Add(exponent / 32, finite < 0 ? -amount : amount);
}

// The top three digits hold at least 65 bits. Whatever lies below them only breaks a tie.
double RoundBinary(const WideNumber& total) {
  auto [negative, place, digits] = total.Read(int64_t{1} << 32);
  unsigned __int128 top = 0;
  for (int taken = 0; taken < 3 && !digits.empty(); ++taken) {
    top = top << 32 | digits.back();
    digits.pop_back();
  }
  for (const uint32_t digit : digits) top |= digit != 0 ? 1 : 0;
  place += static_cast<int>(digits.size());
  const double magnitude = std::ldexp(static_cast<double>(top), place * 32 - kExponentBias);
  return negative ? -magnitude : magnitude;
}

void AddScaled(WideNumber& total, Decimal finite) {
  constexpr int kLowDigits = 18;
  constexpr int64_t kLowLimit = 1'000'000'000'000'000'000;
  auto amount = static_cast<__int128>(finite.coefficient());
  const int sign = finite.is_negative() ? -1 : 1;
  if (amount >= kLowLimit) {
    total.Add(finite.exponent() + kLowDigits, sign * (amount / kLowLimit));
    amount %= kLowLimit;
  }
  total.Add(finite.exponent(), sign * amount);
}

Decimal RoundScaled(const WideNumber& total) {
  constexpr size_t kKeptDigits = Decimal::kDigits + 2;
  auto [negative, place, digits] = total.Read(10);
  std::string text = digits.empty() ? "0" : "";
  for (; !digits.empty() && text.size() < kKeptDigits; digits.pop_back()) {
    text += static_cast<char>('0' + digits.back());
  }
  for (const uint32_t digit : digits) text.back() = digit != 0 ? '1' : text.back();
  place += static_cast<int>(digits.size());
  return *Decimal::FromString(fmt::format("{}{}E{}", negative ? "-" : "", text, place));
}

}  // namespace

void Sum::Add(bson::Value value) {
  switch (value.type()) {
    case Type::kInt32:
      integers_ += value.AsInt32();
      break;
    case Type::kInt64:
      integers_ += value.AsInt64();
      has_int64_ = true;
      break;
    case Type::kDouble:
      AddDouble(value.AsDouble());
      break;
    case Type::kDecimal:
      AddDecimal(Decimal::FromValue(value));
      break;
    default:
      return;
  }
  ++count_;
}

void Sum::Merge(const Sum& other) {
  integers_ += other.integers_;
  doubles_.Add(other.doubles_);
  decimals_.Add(other.decimals_);
  special_ += other.special_;
  count_ += other.count_;
  has_int64_ = has_int64_ || other.has_int64_;
  has_double_ = has_double_ || other.has_double_;
  has_decimal_ = has_decimal_ || other.has_decimal_;
}

void Sum::AddDouble(double value) {
  has_double_ = true;
  if (std::isfinite(value)) {
    AddBinary(doubles_, value);
  } else {
    special_ += value;
  }
}

void Sum::AddDecimal(Decimal value) {
  has_decimal_ = true;
  if (value.is_finite()) {
    AddScaled(decimals_, value);
  } else {
    special_ += value.ToDouble();
  }
}

Number Sum::Total() const {
  if (has_decimal_) return DecimalTotal();
  if (has_double_) return DoubleTotal();
  return Number::Integer(integers_, has_int64_);
}

double Sum::DoubleTotal() const {
  if (std::isnan(special_)) return std::numeric_limits<double>::quiet_NaN();
  if (special_ != 0) return special_;
  WideNumber total = doubles_;
  total.Add(kExponentBias / 32, integers_);
  return RoundBinary(total);
}

Decimal Sum::DecimalTotal() const {
  if (std::isnan(special_)) return Decimal::NaN();
  if (special_ != 0) return Decimal::Infinity(special_ < 0);
  WideNumber total = decimals_;
  total.Add(0, integers_);
  if (has_double_) {
    // The doubles' sum joins as two doubles, which between them carry about 32 digits.
    const double high = RoundBinary(doubles_);
    if (std::isinf(high)) return Decimal::Infinity(high < 0);
    WideNumber rest = doubles_;
    AddBinary(rest, -high);
    AddScaled(total, Decimal::FromDouble(high) + Decimal::FromDouble(RoundBinary(rest)));
  }
  return RoundScaled(total);
}

}  // namespace underway::expr
