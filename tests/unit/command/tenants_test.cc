// What is kept of each firm's costs.
#include "command/tenants.h"

#include <gtest/gtest.h>

namespace underway::command {
namespace {

using namespace std::chrono_literals;
using bson::OwnedValue;

TEST(Tenants, EqualValuesOfOneDatabaseAreOneFirm) {
  Tenants tenants({});
  const auto firm = tenants.Of("shop", OwnedValue::Int32(42));
  EXPECT_EQ(tenants.Of("shop", OwnedValue::Double(42)), firm);
  EXPECT_NE(tenants.Of("shop", OwnedValue::String("42")), firm);
  EXPECT_NE(tenants.Of("other", OwnedValue::Int32(42)), firm);
}

TEST(Tenants, KeepsTheCostliestAmongAnyNumber) {
  Tenants tenants({});
  const auto costly = tenants.Of("shop", OwnedValue::Int32(-1));
  costly->AddTime(1s);
  for (int32_t i = 0; i < 100'000; ++i) tenants.Of("shop", OwnedValue::Int32(i))->AddTime(1ms);
  EXPECT_LE(tenants.List().size(), Tenants::kMaxFirms);
  EXPECT_EQ(tenants.Of("shop", OwnedValue::Int32(-1)), costly);
}

TEST(Tenants, CostsCoverTheLastOneOrTwoPeriods) {
  const Clock::time_point start;
  Tenants tenants(start);
  tenants.Of("shop", OwnedValue::Int32(1))->AddTime(5s);
  tenants.Age(start + Tenants::kPeriod);
  tenants.Of("shop", OwnedValue::Int32(1))->AddTime(2s);
  EXPECT_EQ(tenants.List().at(0).cost.time, 7s);
  tenants.Age(start + 2 * Tenants::kPeriod);
  EXPECT_EQ(tenants.since(), start + Tenants::kPeriod);
  EXPECT_EQ(tenants.List().at(0).cost.time, 2s);
  tenants.Age(start + 3 * Tenants::kPeriod);
  EXPECT_TRUE(tenants.List().empty());
}

}  // namespace
}  // namespace underway::command
