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

Number AverageOf(const std::vector<Number>& numbers) {
  Sum sum;
  for (const Number& number : numbers) sum.Add(number.value());
  return sum.Average();
}

TEST(Sum, AnAverageIsRoundedOnce) {
  EXPECT_EQ(AverageOf({0.1, 0.2, 0.3}).ToDouble(), 0.2);
  EXPECT_EQ(AverageOf(std::vector<Number>(3, (int64_t{1} << 53) + 1)).ToDouble(), 0x1p53);
  EXPECT_EQ(AverageOf({*Decimal::FromString("1.00"), 2}).ToDecimal().ToString(), "1.50");
  std::mt19937_64 random(3);
  for (int round = 0; round < 5000; ++round) {
    const int count = 1 + static_cast<int>(random() % 12);
    const double a = round % 4 == 0 ? std::bit_cast<double>(random() >> 12) : FiniteDouble(random);
    const Decimal c = FiniteDecimal(random, 80);
    ASSERT_EQ(AverageOf(std::vector<Number>(count, a)).ToDouble(), a);
    ASSERT_EQ(AverageOf(std::vector<Number>(count, c)).ToDecimal().CompareTo(c), 0);
    // So is a single division.
    std::vector<Number> rest(count, 0);
    rest[0] = a;
    ASSERT_EQ(AverageOf(rest).ToDouble(), a / count);
    rest[0] = c;
    ASSERT_EQ(AverageOf(rest).ToDecimal().CompareTo(c / Decimal::FromInt(count)), 0);
  }
}

TEST(Sum, AnAverageOfIntegersIsTheSameWithADoubleAmongThem) {
  std::mt19937_64 random(4);
  for (int round = 0; round < 20000; ++round) {
    std::vector<Number> numbers(2 + random() % 12, 0);
    const auto bits = static_cast<int64_t>(random());
    numbers[0] = bits >> random() % 64;
    const double average = AverageOf(numbers).ToDouble();
    numbers[1] = 0.0;
    ASSERT_EQ(std::bit_cast<uint64_t>(average),
              std::bit_cast<uint64_t>(AverageOf(numbers).ToDouble()));
  }
}

TEST(Sum, DoublesJoinDecimalsExactly) {
  EXPECT_EQ(TotalOf({0.1, *Decimal::FromString("-0.1")}).ToDecimal().ToString(),
            "5.551115123125782702118158340454102E-18");
  EXPECT_EQ(TotalOf({2.5, *Decimal::FromString("1.00")}).ToDecimal().ToString(), "3.50");
  EXPECT_EQ(TotalOf({DBL_MAX, DBL_MAX, Decimal::FromInt(0)}).ToDecimal().ToString(),
            "3.595386269724631416290548474634087E+308");
}

TEST(Sum, ALongNumeralIsRoundedAsAShortOneIs) {
  const std::string one = "1." + std::string(33, '0');
  const std::string zeros(200, '0');
  EXPECT_EQ(DecimalTotal({one + "5" + zeros}), one);
  EXPECT_EQ(DecimalTotal({one + "5" + zeros + "1"}), one.substr(0, 34) + "1");
  EXPECT_EQ(DecimalTotal({"-" + zeros + "." + zeros + "25e201"}), "-2.5");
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
