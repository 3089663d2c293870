#include "bson/decimal.h"

#include <gtest/gtest.h>

namespace underway::bson {
namespace {

using Rounding = Decimal::Rounding;

Decimal Dec(std::string_view text) { return Decimal::FromString(text).value(); }

TEST(DecimalTest, ArithmeticKeepsTheScale) {
  EXPECT_EQ((Dec("0.10") + Dec("0.20")).ToString(), "0.30");
  EXPECT_EQ((Dec("1.5") - Decimal::FromInt(2)).ToString(), "-0.5");
  EXPECT_EQ((Dec("19.99") * Decimal::FromInt(3)).ToString(), "59.97");
  EXPECT_EQ((Dec("2") / Dec("3")).ToString(), "0.6666666666666666666666666666666667");
  EXPECT_EQ(Dec("-7.5").Mod(Dec("2")).ToString(), "-1.5");
  EXPECT_TRUE((Decimal() / Decimal()).is_nan());
  EXPECT_TRUE((Dec("9E+6144") * Dec("10")).is_infinite());
}

TEST(DecimalTest, Rounds) {
  EXPECT_EQ(Dec("2.665").Quantize(-2).ToString(), "2.66");
  EXPECT_EQ(Dec("-2.5").Quantize(0, Rounding::kDown).ToString(), "-3");
  EXPECT_EQ(Dec("-2.5").ToInt64(), -2);
  EXPECT_EQ(Dec("2.1").ToInt64(Rounding::kUp), 3);
  EXPECT_EQ(Dec("9223372036854775808").ToInt64(), std::nullopt);
  EXPECT_EQ(Decimal::NaN().ToInt64(), std::nullopt);
}

TEST(DecimalTest, ConvertsDoubles) {
  EXPECT_EQ(Decimal::FromDouble(0.1).ToString(), "0.1000000000000000055511151231257827");
  EXPECT_EQ(Decimal::FromDouble15(0.1).ToString(), "0.100000000000000");
  EXPECT_EQ(Decimal::FromDouble15(2.5).ToString(), "2.50000000000000");
  EXPECT_EQ(Decimal::FromDouble15(0.9999999999999999).ToString(), "1.00000000000000");
  EXPECT_EQ(Dec("0.1").ToDouble(), 0.1);
}

TEST(DecimalTest, ReadsOnlyNumerals) {
  for (const char* text : {"", ".", "-", "1e", "1 ", " 1", "0x10", "1.2.3", "nana", "e5"}) {
    EXPECT_FALSE(Decimal::FromString(text)) << text;
  }
  EXPECT_EQ(Dec("+.5e1").ToString(), "5");
  EXPECT_EQ(Dec("-inf").ToString(), "-Infinity");
}

}  // namespace
}  // namespace underway::bson
