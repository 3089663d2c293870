#include "expr/moments.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <limits>

namespace underway::expr {
namespace {

namespace mp = boost::multiprecision;
using Integer = mp::number<mp::cpp_int_backend<>, mp::et_off>;

constexpr int kPlaceBits = 32;
constexpr int kMantissaBits = std::numeric_limits<double>::digits;

// mantissa * 2^exponent
template <class T>
struct Scaled {
  T mantissa;
  int exponent;
};

Scaled<int64_t> Split(double finite) {
  int exponent = 0;
  const double fraction = std::frexp(finite, &exponent);
  return {static_cast<int64_t>(fraction * 0x1p53), exponent - kMantissaBits};
}

void AddScaled(WideNumber& total, __int128 mantissa, int exponent) {
  const int shift = exponent & (kPlaceBits - 1);
  if (mantissa != 0) total.Add((exponent - shift) / kPlaceBits, mantissa * (int64_t{1} << shift));
}

Scaled<Integer> Read(const WideNumber& total) {
  const auto [negative, place, digits] = total.Read(int64_t{1} << kPlaceBits);
  Integer magnitude;
  if (!digits.empty()) import_bits(magnitude, digits.rbegin(), digits.rend(), kPlaceBits);
  return {negative ? -magnitude : magnitude, place * kPlaceBits};
}

}  // namespace

void Moments::Add(double x, double y, int times) {
  count_ += times;
  if (!std::isfinite(x) || !std::isfinite(y)) {
    not_finite_ += times;
    return;
  }
  const Scaled<int64_t> a = Split(x), b = Split(y);
  AddScaled(x_, __int128{a.mantissa} * times, a.exponent);
  AddScaled(y_, __int128{b.mantissa} * times, b.exponent);
  const __int128 product = __int128{a.mantissa} * b.mantissa * times;
  AddScaled(products_, product & ((int64_t{1} << kMantissaBits) - 1), a.exponent + b.exponent);
  AddScaled(products_, product >> kMantissaBits, a.exponent + b.exponent + kMantissaBits);
}

void Moments::Merge(const Moments& other) {
  x_.Add(other.x_);
  y_.Add(other.y_);
  products_.Add(other.products_);
  count_ += other.count_;
  not_finite_ += other.not_finite_;
}

std::optional<long double> Moments::Compute(bool sample) const {
  const int64_t freedom = count_ - (sample ? 1 : 0);
  if (freedom <= 0) return std::nullopt;
  if (not_finite_ != 0) return std::numeric_limits<long double>::quiet_NaN();
  const Scaled<Integer> x = Read(x_), y = Read(y_), products = Read(products_);
  const int exponent = std::min(products.exponent, x.exponent + y.exponent);
  const auto scale = [&](int own) { return Integer(1) << (own - exponent); };
  const Integer excess = products.mantissa * count_ * scale(products.exponent) -
                         x.mantissa * y.mantissa * scale(x.exponent + y.exponent);
  return std::ldexp(excess.convert_to<long double>(), exponent) / count_ / freedom;
}

std::optional<double> Moments::Covariance(bool sample) const { return Compute(sample); }

std::optional<double> Moments::Deviation(bool sample) const {
  const std::optional<long double> variance = Compute(sample);
  if (!variance) return std::nullopt;
  return std::sqrt(*variance);
}

}  // namespace underway::expr
