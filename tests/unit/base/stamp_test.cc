#include <gtest/gtest.h>

#include <random>

#include "base/recent_stamps.h"

namespace underway {
namespace {

constexpr uint64_t Time(uint64_t seconds, uint64_t count) { return (seconds << 32) + count; }

TEST(Stamp, CountsWithinEachSecondAndNeverFalls) {
  const Stamp first = Stamp{}.Next(40, 7'250);
  EXPECT_EQ(first.ClusterTime(41), Time(7, 1));
  EXPECT_EQ(first.Next(41, 7'999).ClusterTime(42), Time(7, 2));
  EXPECT_EQ(first.Next(41, 9'000).ClusterTime(42), Time(9, 1));
  EXPECT_EQ(first.Next(41, 3'000), first);
}

TEST(Stamp, KeepsTheTrueWallTimeWhileAForceHoldsTheSecondsAhead) {
  const Stamp next = Stamp{7'000, Time(20, 0)}.Next(5, 8'000);
  EXPECT_EQ(next.wall_ms, 8'000);
  EXPECT_EQ(next.ClusterTime(6), Time(20, 6));
}

TEST(RecentStamps, TurnPositionsIntoTheirEntriesTimesAndBack) {
  std::mt19937 random(1);
  RecentStamps recent;
  Stamp stamp;
  std::vector<uint64_t> times = {0};
  for (int64_t now_ms = 1'000'000; times.size() < 20'000; now_ms += random() % 600) {
    const Position position(times.size());
    stamp = stamp.Next(position - 1, now_ms);
    recent.Add(position, stamp);
    times.push_back(stamp.ClusterTime(position));
  }
  for (uint64_t number = 1; number < times.size(); number += 7) {
    const Position position(number);
    const uint64_t time = recent.ClusterTime(position);
    ASSERT_GE(time, times[number]);
    ASSERT_TRUE(time == times[number] || times.back() - times[number] > Time(3500, 0));
    ASSERT_EQ(recent.PositionAt(time), position);
    ASSERT_EQ(recent.PositionAt(time - 1), position - 1);
  }
  EXPECT_GE(recent.PositionAt(times.back() + Time(1, 0)), Position(times.size()));
  recent.Reset({5'000, Time(5, 0)});
  EXPECT_EQ(recent.ClusterTime(3), Time(5, 3));
  EXPECT_EQ(recent.PositionAt(Time(4, 9)), Position(0));
}

}  // namespace
}  // namespace underway
