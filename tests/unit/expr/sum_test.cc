#include "expr/sum.h"

#include <gtest/gtest.h>

#include <bit>
#include <cfloat>
#include <cmath>
#include <random>
#include <vector>

namespace underway::expr {
namespace {

using bson::Decimal;

Number TotalOf(const std::vector<Number>& numbers) {
  Sum sum;
  for (const Number& number : numbers) sum.Add(number.value());
  return sum.Total();
}

std::string DecimalTotal(std::initializer_list<std::string_view> texts) {
  std::vector<Number> numbers;
  for (const std::string_view text : texts) numbers.emplace_back(*Decimal::FromString(text));
  return TotalOf(numbers).ToDecimal().ToString();
}

double FiniteDouble(std::mt19937_64& random) {
  for (;;) {
    const auto number = std::bit_cast<double>(random());
    if (std::isfinite(number)) return number;
  }
}

Decimal FiniteDecimal(std::mt19937_64& random, int exponents) {
  const auto digits = Decimal::Coefficient{random() >> 16} << 64 | random();
  return Decimal::FromParts(random() % 2 == 0, digits >> random() % 112,
                            static_cast<int>(random() % exponents) - exponents / 2);
}

TEST(Sum, IntegersWidenOnlyIfTheTotalNeedsIt) {
  EXPECT_TRUE(TotalOf({INT32_MAX, 1, -1}).value().Identical(Number(INT32_MAX).value()));
  EXPECT_TRUE(TotalOf({INT32_MAX, 1}).value().Identical(Number(int64_t{1} << 31).value()));
  EXPECT_TRUE(TotalOf({INT64_MAX, 10, -10}).value().Identical(Number(INT64_MAX).value()));
  EXPECT_TRUE(TotalOf({INT64_MAX, 1}).value().Identical(Number(0x1p63).value()));
}

TEST(Sum, DoublesAreRoundedOnce) {
  EXPECT_EQ(TotalOf(std::vector<Number>(10, 0.1)).ToDouble(), 1.0);
  EXPECT_EQ(TotalOf({1e300, 1e150, 1.0, -1e300, -1e150}).ToDouble(), 1.0);
  EXPECT_EQ(TotalOf({DBL_MAX, DBL_MAX, -DBL_MAX}).ToDouble(), DBL_MAX);
  EXPECT_EQ(TotalOf({DBL_MAX, DBL_MAX}).ToDouble(), INFINITY);
  EXPECT_EQ(TotalOf({DBL_TRUE_MIN, DBL_TRUE_MIN}).ToDouble(), 2 * DBL_TRUE_MIN);
  EXPECT_EQ(TotalOf({0x1p53, 1.0}).ToDouble(), 0x1p53);
  EXPECT_EQ(TotalOf({0x1p53, 1.0, DBL_TRUE_MIN}).ToDouble(), 0x1p53 + 2);
}

TEST(Sum, DecimalsKeepTheirScaleAndAreRoundedOnce) {
  EXPECT_EQ(DecimalTotal({"19.99", "-19.990"}), "0.000");
  EXPECT_EQ(DecimalTotal({"1E+40", "0.01", "-1E+40"}), "0.01");
  EXPECT_EQ(DecimalTotal({"1E+33", "0.5"}), "1000000000000000000000000000000000");
  EXPECT_EQ(DecimalTotal({"1E+33", "0.5", "1E-6000"}), "1000000000000000000000000000000001");
  EXPECT_EQ(DecimalTotal({"Infinity", "-Infinity"}), "NaN");
}

// A single addition is correctly rounded, by the hardware and by the decimal library.
TEST(Sum, OfTwoAgreesWithOneAddition) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const double a = FiniteDouble(random);
    const double b =
        std::ldexp(a, -static_cast<int>(random() % 70)) * (random() % 2 == 0 ? 0.7 : -0.9);
    ASSERT_EQ(TotalOf({a, b}).ToDouble(), a + b) << a << " + " << b;
    const Decimal c = FiniteDecimal(random, 80);
    const Decimal d = FiniteDecimal(random, 80);
    ASSERT_EQ(TotalOf({c, d}).ToDecimal().CompareTo(c + d), 0)
        << c.ToString() << " + " << d.ToString();
  }
}

TEST(Sum, NeitherOrderNorCancellingTermsChangeIt) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 300; ++round) {
    const bool decimals = round % 2 == 0;
    const Number kept = decimals ? Number(FiniteDecimal(random, 20)) : Number(FiniteDouble(random));
    std::vector<Number> numbers = {kept};
    for (int i = 0; i < 20; ++i) {
      const double binary = FiniteDouble(random);
      const auto integer = static_cast<int64_t>(random() >> 1);
      numbers.insert(numbers.end(), {binary, -binary, integer, -integer});
      const Decimal decimal = FiniteDecimal(random, 2000);
      if (decimals) numbers.insert(numbers.end(), {decimal, -decimal});
    }
    const Number first = TotalOf(numbers);
    std::ranges::shuffle(numbers, random);
    ASSERT_TRUE(TotalOf(numbers).value().Identical(first.value()));
    ASSERT_TRUE((first - kept).IsZero());
  }
}

}  // namespace
}  // namespace underway::expr
