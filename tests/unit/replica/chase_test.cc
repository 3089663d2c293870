#include "replica/chase.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

constexpr Position kBacklog = 30'000'000;
constexpr Position kWritesPerBeat = 6'000;

// How many entries the member is behind when it begins to serve.
Position LagAtTheEnd(Position applied_per_beat) {
  Chase chase;
  Clock::time_point now;
  Position commit = kBacklog;
  for (Position applied = 0;; now += std::chrono::milliseconds(100)) {
    chase.Hear({1, commit}, applied, now);
    if (chase.Reached(applied, now)) return commit - applied;
    applied = std::min(commit, applied + applied_per_beat);
    commit += kWritesPerBeat;
  }
}

TEST(Chase, AMemberThatGainsServesWithinASecondOfTheLeader) {
  EXPECT_LT(LagAtTheEnd(3 * kWritesPerBeat), 10 * kWritesPerBeat);
}

TEST(Chase, AMemberThatDoesNotGainServesAfterOneLap) {
  EXPECT_EQ(LagAtTheEnd(kWritesPerBeat), kBacklog);
}

}  // namespace
}  // namespace underway::replica
