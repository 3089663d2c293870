#include "job/throttle.h"

#include <gtest/gtest.h>

namespace underway::job {
namespace {

constexpr int64_t kLimit = 1000;

class ThrottleTest : public testing::Test {
 protected:
  ThrottleTest() {
    throttle_.SetRate(kLimit);
    Round(0);
  }

  // Three seconds with this many writes. Returns the next round's weight.
  double Round(uint64_t writes, double least = 0) {
    throttle_.NoteWrites(writes_ += writes, now_ += std::chrono::seconds(3));
    return throttle_.Weight(1, least);
  }

  Throttle throttle_;
  uint64_t writes_ = 0;
  Clock::time_point now_ = Clock::now();
};

TEST_F(ThrottleTest, WritesBelowTheLimitAndOneBurstAreChargedInFull) {
  for (int round = 0; round < 10; ++round) EXPECT_EQ(Round(2 * kLimit), 1);
  EXPECT_EQ(Round(1000 * kLimit), 1);
  EXPECT_EQ(Round(1000 * kLimit), 1);
  EXPECT_EQ(Round(0), 1);
}

TEST_F(ThrottleTest, RepeatedBurstsPassTheLimitOnlyUntilTheyAreWorkedOff) {
  constexpr uint64_t kBurst = 50 * kLimit;
  for (const uint64_t writes : {kBurst, uint64_t{0}, kBurst, uint64_t{0}}) Round(writes);
  const double weight = Round(kBurst);
  EXPECT_GT(3 * kLimit / weight, 2 * kBurst);  // What a round does.
  EXPECT_EQ(throttle_.Weight(1, 0.5), 0.5);
  throttle_.Pass(4 * kBurst * 0.5, Clock::now());
  EXPECT_EQ(Round(0), 1);
}

}  // namespace
}  // namespace underway::job
