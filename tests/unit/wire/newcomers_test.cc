#include "wire/newcomers.h"

#include <gtest/gtest.h>

namespace underway::wire {
namespace {

constexpr ClientId kOwn = 1;
constexpr ClientId kOther = 2;

TEST(NewcomersTest, OnlyEarlierConnectionsOfTheHostCountUntilTheyAreUsedOrSilent) {
  Newcomers newcomers;
  const Clock::time_point now = Clock::now();
  newcomers.Add(2, "app:2", now);
  EXPECT_TRUE(newcomers.AnyFrom("app:1", kOwn, newcomers.last(), now));
  EXPECT_FALSE(newcomers.AnyFrom("other:1", kOther, 2, now));
  EXPECT_FALSE(newcomers.AnyFrom("app:1", kOwn, 1, now));

  const Clock::time_point later = now + 2 * Newcomers::kPatience;
  EXPECT_FALSE(newcomers.AnyFrom("app:1", kOwn, 2, later));
  newcomers.NoteStep(2, kOwn, /*ready=*/false, later);
  EXPECT_TRUE(newcomers.AnyFrom("app:1", kOwn, 2, later));
  newcomers.Remove(2);
  EXPECT_FALSE(newcomers.AnyFrom("app:1", kOwn, 2, later));
}

TEST(NewcomersTest, AnotherClientsDoesNotCountAndASpareOnlyBriefly) {
  Newcomers newcomers;
  const Clock::time_point now = Clock::now();
  newcomers.Add(2, "app:2", now);
  newcomers.NoteStep(2, kOwn, /*ready=*/true, now);
  EXPECT_FALSE(newcomers.AnyFrom("app:1", kOther, 2, now));
  EXPECT_TRUE(newcomers.AnyFrom("app:1", kOwn, 2, now));
  EXPECT_FALSE(newcomers.AnyFrom("app:1", kOwn, 2, now + 2 * Newcomers::kPatienceOnceReady));
}

TEST(NewcomersTest, SilentConnectionsOfAHostThatProbesCountOnlyBriefly) {
  for (const bool closes : {false, true}) {
    Newcomers newcomers;
    Clock::time_point now = Clock::now();
    newcomers.Add(1, "app:1", now);
    if (closes) newcomers.Remove(1, now + Newcomers::kPatience / 2);
    now += 2 * Newcomers::kPatience;
    newcomers.Add(2, "app:2", now);
    newcomers.Add(3, "other:3", now);
    EXPECT_TRUE(newcomers.AnyFrom("app:9", kOwn, 3, now));
    now += Newcomers::kPatience / 2;
    EXPECT_FALSE(newcomers.AnyFrom("app:9", kOwn, 3, now));
    EXPECT_TRUE(newcomers.AnyFrom("other:9", kOther, 3, now));
    newcomers.NoteStep(2, kOwn, /*ready=*/false, now);
    EXPECT_TRUE(newcomers.AnyFrom("app:9", kOwn, 3, now + Newcomers::kPatience));

    now += Newcomers::kProbeMemory;
    newcomers.Add(4, "app:4", now);
    EXPECT_TRUE(newcomers.AnyFrom("app:9", kOwn, 4, now + Newcomers::kPatience));
  }
}

}  // namespace
}  // namespace underway::wire
