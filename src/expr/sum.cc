#include "expr/sum.h"

#include <fmt/core.h>

#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <limits>
#include <string>

namespace underway::expr {
namespace {

using bson::Decimal;
using bson::Type;

// Makes the exponent of every double's last bit positive. A multiple of 32.
constexpr int kExponentBias = 1088;
constexpr int64_t kBinaryBase = int64_t{1} << 32;
constexpr int64_t kExactLimit = int64_t{1} << 53;
constexpr int kLowDigits = 18;
constexpr int64_t kLowLimit = 1'000'000'000'000'000'000;

void AddBinary(WideNumber& total, double finite) {
  const auto bits = std::bit_cast<uint64_t>(finite);
  const auto field = static_cast<int>(bits >> 52 & 0x7ff);
  const uint64_t mantissa = (bits & ((uint64_t{1} << 52) - 1)) | uint64_t{field != 0} << 52;
  if (mantissa == 0) return;
  const int exponent = std::max(field, 1) - 1075 + kExponentBias;
  const __int128 amount = __int128{mantissa} << exponent % 32;
  total.Add(exponent / 32, finite < 0 ? -amount : amount);
}

// A long double holds the top 64 bits whatever the exponent. What lies below only breaks a tie.
double RoundBinary(const WideNumber& total, int64_t divisor) {
  constexpr int kQuotientPlaces = 5;  // Two may be zero, and three hold at least 65 bits.
  WideNumber::Digits quotient = total.Read(kBinaryBase);
  quotient.Divide(kBinaryBase, divisor, kQuotientPlaces);
  auto& [negative, place, digits] = quotient;
  unsigned __int128 top = 0;
  for (int taken = 0; taken < 3 && !digits.empty(); ++taken) {
    top = top << 32 | digits.back();
    digits.pop_back();
  }
  for (const uint32_t digit : digits) top |= digit != 0 ? 1 : 0;
  int exponent = (place + static_cast<int>(digits.size())) * 32 - kExponentBias;
  for (; top >> 64 != 0; ++exponent) top = top >> 1 | (top & 1);
  const auto magnitude = static_cast<double>(std::ldexp(static_cast<long double>(top), exponent));
  return negative ? -magnitude : magnitude;
}

// Every binary fraction ends in decimal too.
void AddExactly(WideNumber& decimal, const WideNumber& binary) {
  namespace mp = boost::multiprecision;
  using Integer = mp::number<mp::cpp_int_backend<>, mp::et_off>;
  const auto [negative, place, digits] = binary.Read(kBinaryBase);
  if (digits.empty()) return;
  Integer amount;
  import_bits(amount, digits.rbegin(), digits.rend(), 32);
  const auto zeros = static_cast<int>(lsb(amount));
  amount >>= zeros;
  const int exponent = place * 32 - kExponentBias + zeros;
  amount *= pow(Integer(exponent < 0 ? 5 : 2), std::abs(exponent));
  for (int at = std::min(exponent, 0); amount != 0; at += kLowDigits, amount /= kLowLimit) {
    const auto low = static_cast<int64_t>(amount % kLowLimit);
    decimal.Add(at, negative ? -low : low);
  }
}

void AddScaled(WideNumber& total, Decimal finite, int times) {
  auto amount = static_cast<__int128>(finite.coefficient());
  const int sign = finite.is_negative() ? -times : times;
  if (amount >= kLowLimit) {
    total.Add(finite.exponent() + kLowDigits, sign * (amount / kLowLimit));
    amount %= kLowLimit;
  }
  total.Add(finite.exponent(), sign * amount);
}

Decimal RoundScaled(const WideNumber& total, int64_t divisor) {
  constexpr size_t kKeptDigits = Decimal::kDigits + 2;
  WideNumber::Digits quotient = total.Read(10);
  quotient.Divide(10, divisor, kKeptDigits + std::numeric_limits<int64_t>::digits10 + 1);
  auto& [negative, place, digits] = quotient;
  std::string text = digits.empty() ? "0" : "";
  for (; !digits.empty() && text.size() < kKeptDigits; digits.pop_back()) {
    text += static_cast<char>('0' + digits.back());
  }
  for (const uint32_t digit : digits) text.back() = digit != 0 ? '1' : text.back();
  place += static_cast<int>(digits.size());
  return *Decimal::FromString(fmt::format("{}{}E{}", negative ? "-" : "", text, place));
}

}  // namespace

template <int kTimes>
void Sum::Count(bson::Value value) {
  switch (value.type()) {
    case Type::kInt32:
      integers_ += __int128{kTimes} * value.AsInt32();
      break;
    case Type::kInt64:
      integers_ += __int128{kTimes} * value.AsInt64();
      int64_count_ += kTimes;
      break;
    case Type::kDouble: {
      const double number = value.AsDouble();
      std::isfinite(number) ? AddBinary(doubles_, kTimes * number) : CountSpecial(number, kTimes);
      double_count_ += kTimes;
      break;
    }
    case Type::kDecimal: {
      const Decimal number = Decimal::FromValue(value);
      number.is_finite() ? AddScaled(decimals_, number, kTimes)
                         : CountSpecial(number.ToDouble(), kTimes);
      decimal_count_ += kTimes;
      break;
    }
    default:
      return;
  }
  count_ += kTimes;
}

template void Sum::Count<1>(bson::Value value);
template void Sum::Count<-1>(bson::Value value);

void Sum::CountSpecial(double value, int times) {
  if (std::isnan(value) || value > 0) plus_infinities_ += times;
  if (std::isnan(value) || value < 0) minus_infinities_ += times;
}

void Sum::Merge(const Sum& other) {
  integers_ += other.integers_;
  doubles_.Add(other.doubles_);
  decimals_.Add(other.decimals_);
  count_ += other.count_;
  int64_count_ += other.int64_count_;
  double_count_ += other.double_count_;
  decimal_count_ += other.decimal_count_;
  plus_infinities_ += other.plus_infinities_;
  minus_infinities_ += other.minus_infinities_;
}

Number Sum::Total() const {
  if (decimal_count_ != 0) return DecimalTotal(1);
  if (double_count_ != 0) return DoubleTotal(1);
  return Number::Integer(integers_, int64_count_ != 0);
}

Number Sum::Average() const {
  if (decimal_count_ != 0) return DecimalTotal(count_);
  // Doubles hold both numbers exactly, so the division is the only rounding.
  if (double_count_ == 0 && integers_ >= -kExactLimit && integers_ <= kExactLimit) {
    return static_cast<double>(static_cast<int64_t>(integers_)) / static_cast<double>(count_);
  }
  return DoubleTotal(count_);
}

double Sum::DoubleTotal(int64_t divisor) const {
  if (plus_infinities_ != 0 && minus_infinities_ != 0)
    return std::numeric_limits<double>::quiet_NaN();
  if (plus_infinities_ != minus_infinities_) return plus_infinities_ != 0 ? INFINITY : -INFINITY;
  WideNumber total = doubles_;
  total.Add(kExponentBias / 32, integers_);
  return RoundBinary(total, divisor);
}

Decimal Sum::DecimalTotal(int64_t divisor) const {
  if (plus_infinities_ != 0 && minus_infinities_ != 0) return Decimal::NaN();
  if (plus_infinities_ != minus_infinities_) return Decimal::Infinity(minus_infinities_ != 0);
  WideNumber total = decimals_;
  total.Add(0, integers_);
  AddExactly(total, doubles_);
  return RoundScaled(total, divisor);
}

}  // namespace underway::expr
