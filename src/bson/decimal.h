// An IEEE 754 decimal128 number: 34 digits, and a scale that arithmetic preserves.
//
// Arithmetic rounds half to even and never throws: overflow gives an infinity, 0/0 a NaN.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

class Decimal {
 public:
  using Coefficient = unsigned __int128;

  // Numbered as Intel's library numbers them.
  enum class Rounding { kHalfEven, kDown, kUp, kTowardZero };

  static constexpr int kDigits = 34;
  static constexpr int kMinExponent = -6176;
  static constexpr int kMaxExponent = 6111;

  Decimal() = default;  // 0

  static Decimal FromBits(uint64_t low, uint64_t high) { return {low, high}; }
  // ±coefficient × 10^exponent. The coefficient and the exponent must be in range.
  static Decimal FromParts(bool negative, Coefficient coefficient, int exponent);
  static Decimal FromInt(int64_t value);
  // The nearest decimal: 0.1 gives 0.1000000000000000055511151231257827.
  static Decimal FromDouble(double value);
  // Rounded to 15 digits, as $toDecimal and mixed arithmetic do: 0.1 gives 0.100000000000000.
  static Decimal FromDouble15(double value);
  // Any number. A double goes through FromDouble15.
  static Decimal FromValue(Value number);
  // Rounds to 34 digits. Nothing if `text` is not a number.
  static std::optional<Decimal> FromString(std::string_view text);
  static Decimal NaN();
  static Decimal Infinity(bool negative = false);

  OwnedValue ToValue() const;
  uint64_t low() const { return low_; }
  uint64_t high() const { return high_; }

  bool is_nan() const { return (high_ >> 58 & 0x1f) == 0x1f; }
  bool is_infinite() const { return (high_ >> 58 & 0x1f) == 0x1e; }
  bool is_finite() const { return (high_ >> 59 & 0xf) != 0xf; }
  bool is_negative() const { return (high_ >> 63) != 0; }
  bool is_zero() const { return is_finite() && coefficient() == 0; }

  // Of a finite number.
  Coefficient coefficient() const;
  int exponent() const;

  // `exact`, if given, tells whether nothing was rounded away.
  double ToDouble(Rounding rounding = Rounding::kHalfEven, bool* exact = nullptr) const;
  // Nothing for NaN or a result out of range.
  std::optional<int64_t> ToInt64(Rounding rounding = Rounding::kTowardZero,
                                 bool* exact = nullptr) const;
  std::string ToString() const;

  friend Decimal operator+(Decimal a, Decimal b);
  friend Decimal operator-(Decimal a, Decimal b);
  friend Decimal operator*(Decimal a, Decimal b);
  friend Decimal operator/(Decimal a, Decimal b);
  Decimal operator-() const { return {low_, high_ ^ kSignBit}; }
  Decimal Abs() const { return {low_, high_ & ~kSignBit}; }
  // The remainder of truncated division, as fmod gives.
  Decimal Mod(Decimal divisor) const;
  // This number with the given exponent, or NaN if that takes more than 34 digits.
  Decimal Quantize(int exponent, Rounding rounding = Rounding::kHalfEven) const;

  // Exact, giving -1, 0 or 1. NaN is least and equals itself.
  int CompareTo(Decimal other) const;
  int CompareTo(double other) const;

 private:
  static constexpr uint64_t kSignBit = uint64_t{1} << 63;

  Decimal(uint64_t low, uint64_t high) : low_(low), high_(high) {}

  // In this order the object's bytes are those of a BSON decimal.
  uint64_t low_ = 0;
  uint64_t high_ = uint64_t{-kMinExponent} << 49;
};

}  // namespace underway::bson
