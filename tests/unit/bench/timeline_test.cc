#include "bench/timeline.h"

#include <gtest/gtest.h>

namespace underway::bench {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, PercentilesAreNeverLowAndAtMostSlightlyHigh) {
  for (uint64_t value = 0; value < 100'000'000; value += 1 + value / 37) {
    Histogram histogram;
    histogram.Add(value);
    histogram.Add(UINT32_MAX);
    EXPECT_GE(histogram.Percentile(0.5), value);
    EXPECT_LE(histogram.Percentile(0.5), value + value / 64);
    EXPECT_EQ(histogram.Percentile(1), UINT32_MAX);
  }
}

TEST(Timeline, FindsAStallThatTheWholeRunHides) {
  const Deadline start = Clock::now();
  Timeline timeline(start);
  for (auto at = 0ms; at < 100s; at += 10ms) {
    const auto latency = at >= 50s && at < 50500ms ? 600ms : 1ms;
    timeline.Add(std::array{Sample{kWrite, true, start + at, start + at + latency}});
  }
  timeline.AddWritePause(start + 50s, start + 50500ms);
  const Window whole = timeline.Between(start, start + 100s);
  EXPECT_EQ(whole.answered[kWrite], 10'000);
  EXPECT_LT(whole.latency[kWrite].Percentile(0.99), 1100);
  EXPECT_EQ(timeline.P99s(kWrite, start, start + 100s, 10s).back(), 600'000);
  EXPECT_EQ(timeline.P99s(kWrite, start + 49s, start + 51s, 10s).back(), 600'000);
  EXPECT_EQ(timeline.P99s(kWrite, start + 51s, start + 52s, 10s).back(), 1000);
  EXPECT_EQ(timeline.Between(start + 50200ms, start + 60s).longest_write_pause, 500ms);
  EXPECT_EQ(timeline.Between(start, start + 50s).longest_write_pause, 0ms);
}

}  // namespace
}  // namespace underway::bench
