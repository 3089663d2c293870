#include "base/metrics.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace underway::metrics {
namespace {

TEST(Distribution, BucketsCoverEveryDurationOnce) {
  for (int64_t micros = 0; micros < 100'000; ++micros) {
    const size_t bucket = Distribution::BucketOf(micros);
    ASSERT_LT(micros, Distribution::UpperMicros(bucket));
    ASSERT_TRUE(bucket == 0 || micros >= Distribution::UpperMicros(bucket - 1)) << micros;
  }
}

TEST(Histogram, GivesQuantilesBetweenTwoReadings) {
  write_latency.Record(std::chrono::seconds(5));
  const Distribution before = write_latency.Read();
  for (int i = 1; i <= 100; ++i) write_latency.Record(std::chrono::milliseconds(i));
  const Distribution between = write_latency.Read() - before;
  EXPECT_EQ(between.Count(), 100);
  EXPECT_NEAR(between.QuantileMicros(0.99), 99'000, 99'000 / 8.0);
  EXPECT_THAT(RenderAll(), testing::HasSubstr("underway_write_seconds_count 101\n"));
}

}  // namespace
}  // namespace underway::metrics
