#include "base/backlog.h"

#include <gtest/gtest.h>

namespace underway {
namespace {

using namespace std::chrono_literals;

// A queue in simulated time. Rates are for each millisecond.
struct Queue {
  // Returns how many were refused.
  size_t Run(std::chrono::milliseconds duration, size_t arriving, size_t capacity) {
    size_t refused = 0;
    for (const auto end = now + duration; now < end; now += 1ms) {
      for (size_t i = 0; i < arriving; ++i)
        ++(backlog.Admits(0, length, drained, now) ? length : refused);
      const size_t served = std::min(length, capacity);
      length -= served;
      drained += served;
    }
    return refused;
  }

  Backlog backlog{100, 250ms};
  Clock::time_point now = Clock::now();
  size_t length = 0;
  uint64_t drained = 0;
};

TEST(Backlog, RefusesNothingAtCapacityOrInBursts) {
  Queue queue;
  EXPECT_EQ(queue.Run(5s, 200, 200), 0);
  for (int burst = 0; burst < 10; ++burst) {
    EXPECT_EQ(queue.Run(100ms, 80, 10) + queue.Run(1s, 1, 10), 0);
  }
  EXPECT_EQ(queue.Run(900ms, 5, 0) + queue.Run(90ms, 5, 100), 0) << "a short stall";
}

TEST(Backlog, AFloodLeavesAnotherClientItsShare) {
  for (const auto& [wanted, least] : {std::pair(1, 1), {10, 10}, {400, 14}}) {
    Queue queue;
    queue.Run(20s, 400, 40);
    int admitted = 0;
    for (int millis = 0; millis < 10'000; ++millis) {
      queue.Run(1ms, 400, 0);  // It asks first, and takes every place that has come free.
      for (int i = 0; i < wanted; ++i) {
        if (!queue.backlog.Admits(1, queue.length, queue.drained, queue.now)) continue;
        ++queue.length;
        ++admitted;
      }
      ASSERT_LT(queue.length, 40 * 500) << "the delay is not held";
      queue.length -= 40;
      queue.drained += 40;
    }
    EXPECT_GE(admitted, least * 10'000) << "of " << wanted;
  }
}

TEST(Backlog, AStallKeepsAReserveForAClientThatAsksLittle) {
  Queue queue;
  queue.Run(20s, 400, 40);
  queue.Run(3s, 400, 0);
  const size_t before = queue.length;
  for (int asked = 0; asked < 1000; ++asked) {
    queue.Run(10ms, 400, 0);
    const bool admitted = queue.backlog.Admits(1, queue.length, queue.drained, queue.now);
    ASSERT_TRUE(admitted || asked >= 50) << asked;
    queue.length += admitted ? 1 : 0;
  }
  EXPECT_LE(queue.length, before + 100);
}

TEST(Backlog, HoldsTheDelayAndLosesNoCapacityUnderAFlood) {
  Queue queue;
  queue.Run(5s, 30, 10);
  const uint64_t before = queue.drained;
  EXPECT_NEAR(queue.Run(3s, 30, 10), 3000 * 20, 30);
  EXPECT_NEAR(queue.length, 2500, 20);
  EXPECT_EQ(queue.drained - before, 3000 * 10);
}

TEST(Backlog, RecoversWhenTheLoadFalls) {
  Queue queue;
  ASSERT_GT(queue.Run(5s, 30, 10), 0);
  EXPECT_EQ(queue.Run(1s, 5, 10), 0);
  EXPECT_EQ(queue.length, 0);
  EXPECT_EQ(queue.Run(100ms, 80, 10) + queue.Run(1s, 1, 10), 0) << "the old limit is forgotten";
}

TEST(Backlog, KeepsOnlyAFewWaitingWhileNothingDrains) {
  Queue queue;
  queue.Run(60ms, 1, 0);
  queue.Run(10s, 0, 0);
  EXPECT_EQ(queue.Run(100ms, 1, 0), 60);
  EXPECT_EQ(queue.length, 100);
}

}  // namespace
}  // namespace underway
