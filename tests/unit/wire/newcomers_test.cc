#include "wire/newcomers.h"

#include <gtest/gtest.h>

namespace underway::wire {
namespace {

TEST(NewcomersTest, OnlyEarlierConnectionsOfTheHostCountUntilTheyAreUsedOrSilent) {
  Newcomers newcomers;
  const Clock::time_point now = Clock::now();
  newcomers.NoteStep(2, "app:2", now);
  EXPECT_TRUE(newcomers.AnyFrom("app:1", newcomers.last(), now));
  EXPECT_FALSE(newcomers.AnyFrom("other:1", 2, now));
  EXPECT_FALSE(newcomers.AnyFrom("app:1", 1, now));

  const Clock::time_point later = now + 2 * Newcomers::kPatience;
  EXPECT_FALSE(newcomers.AnyFrom("app:1", 2, later));
  newcomers.NoteStep(2, "app:2", later);
  EXPECT_TRUE(newcomers.AnyFrom("app:1", 2, later));
  newcomers.Remove(2);
  EXPECT_FALSE(newcomers.AnyFrom("app:1", 2, later));
}

}  // namespace
}  // namespace underway::wire
