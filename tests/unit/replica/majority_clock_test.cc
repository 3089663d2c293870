#include "replica/majority_clock.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

constexpr int64_t kTrue = 1'000'000'000;
constexpr int64_t kDay = 86'400'000;

TEST(MajorityClock, OneWrongClockOfThreeMovesNothing) {
  for (const int64_t error : {-kDay, kDay}) {
    for (int wrong = 0; wrong < 3; ++wrong) {
      const auto shows = [&](int member) { return kTrue + (member == wrong ? error : 0); };
      MajorityClock clock;
      clock.SetVoters({"b", "c"});
      clock.Hear("b", shows(1), {kTrue, 0});
      clock.Hear("c", shows(2), {kTrue, 0});
      const LocalTime later{shows(0) + 70, 70};  // Its own clock jumps after it has heard them.
      EXPECT_EQ(clock.ReachedMillis(later), kTrue + 70);
      EXPECT_EQ(clock.NowMillis(later), kTrue + 70);
    }
  }
}

TEST(MajorityClock, OfTwoThatDisagreeOnlyTheEarlierIsReached) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  clock.Hear("learner", kTrue + kDay, {kTrue + kDay, 0});
  EXPECT_FALSE(clock.known());
  clock.Hear("b", kTrue, {kTrue + kDay, 0});
  EXPECT_TRUE(clock.known());
  EXPECT_EQ(clock.ReachedMillis({kTrue + kDay, 0}), kTrue);
  EXPECT_EQ(clock.NowMillis({kTrue + kDay, 0}), kTrue + kDay);
}

TEST(MajorityClock, StampsPassOverAClockThatIsFarBehindThemAtABoundedPace) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  clock.Hear("b", kTrue - kDay, {kTrue, 0});
  EXPECT_EQ(clock.StampMillis(kTrue - 100, 100, {kTrue, 0}), kTrue);
  EXPECT_EQ(clock.StampMillis(kTrue - 100, 100, {kTrue + kDay, 0}), kTrue + 100);
  // Here the other clock may be the right one.
  EXPECT_EQ(clock.StampMillis(kTrue - kDay - 100, 100, {kTrue, 0}), kTrue - kDay);
}

TEST(MajorityClock, ADeadMembersFastClockBacksNoStamp) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  clock.Hear("c", kTrue + kDay, {kTrue, 0});
  const LocalTime jumped{kTrue + kDay + 9000, 9000};
  clock.Hear("b", kTrue + 9000, jumped);
  EXPECT_LE(clock.StampMillis(kTrue + 8000, 1000, jumped), kTrue + 10'000);
}

TEST(MajorityClock, TheMedianGoesOnBesideASlowClockWhileTheOthersAreSilent) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, {kTrue - kDay, 0});
  EXPECT_EQ(clock.MedianMillis({kTrue - kDay + 9000, 9000}), kTrue + 9000);
}

TEST(MajorityClock, TheTimeIsInDoubtUntilClocksThatWentBackAreBelieved) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue + 9000, {kTrue + 9000, 0});
  for (const int64_t elapsed_ms : {200, 2200}) {
    const LocalTime now{kTrue + elapsed_ms, elapsed_ms};
    for (const char* member : {"b", "c"}) clock.Hear(member, now.wall_ms, now);
    EXPECT_EQ(clock.MayBeLate(kTrue + 9000, now), elapsed_ms == 200);
    EXPECT_EQ(clock.NowMillis(now) == now.wall_ms, elapsed_ms != 200);
  }
}

TEST(MajorityClock, TheDoubtOfADeadMembersLastMessageLapses) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  clock.Hear("c", kTrue, {kTrue - kDay, 0});
  clock.Hear("c", kTrue + 200, {kTrue - kDay + 900, 900});
  const LocalTime later{kTrue - kDay + 5000, 5000};
  clock.Hear("b", kTrue + 5000, later);
  EXPECT_FALSE(clock.MayBeLate(clock.ReachedMillis(later), later));
}

TEST(MajorityClock, ADeadMembersMessageThatWaitedOutAPauseDoesNotHoldTheTimeBack) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  const auto at = [](int64_t ms) { return LocalTime{kTrue - kDay + ms, ms}; };
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, at(0));
  for (const int64_t sent_ms : {200, 3000}) clock.Hear("b", kTrue + sent_ms, at(8000));
  for (int64_t ms = 8000; ms <= 11'000; ms += 200) {
    clock.Hear("c", kTrue + ms, at(ms));
    const int64_t now_ms = clock.NowMillis(at(ms));
    EXPECT_TRUE(now_ms == kTrue + ms || clock.MayBeLate(now_ms, at(ms))) << ms;
  }
  EXPECT_EQ(clock.ReachedMillis(at(11'000)), kTrue + 11'000);
  EXPECT_FALSE(clock.MayBeLate(kTrue + 11'000, at(11'000)));
}

TEST(MajorityClock, SuchAMessageDoesNotVouchForALeaderThatIsALittleSlow) {
  for (const int64_t slow_ms : {0, 3000}) {
    MajorityClock clock;
    clock.SetVoters({"b", "c"});
    const auto at = [&](int64_t ms) { return LocalTime{kTrue - slow_ms + ms, ms}; };
    for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, at(0));
    clock.Hear("b", kTrue + 400, at(6000));
    clock.Hear("c", kTrue + 6000, at(6000));
    EXPECT_EQ(clock.MayBeLate(clock.ReachedMillis(at(6100)), at(6100)), slow_ms != 0);
  }
}

TEST(MajorityClock, ADeadMembersLastRoundTripDoesNotExplainAFastLeader) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  const auto at = [](int64_t ms) { return LocalTime{kTrue + 3000 + ms, ms}; };
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, at(0));
  clock.Hear("b", kTrue + 3000, at(8000), /*round_trip_ms=*/5000);
  for (int64_t ms = 8000; ms <= 12'000; ms += 200) clock.Hear("c", kTrue + ms, at(ms));
  EXPECT_FALSE(clock.MayBeLate(clock.ReachedMillis(at(12'000)), at(12'000)));
}

TEST(MajorityClock, AFastFollowerThatIsPutRightMakesNoStampLate) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  for (int64_t ms = 0; ms < 6000; ms += 200) {
    const LocalTime now{kTrue + ms, ms};
    clock.Hear("b", now.wall_ms + (ms < 1000 ? 3000 : 0), now);
    clock.Hear("c", now.wall_ms, now);
    EXPECT_FALSE(clock.MayBeLate(clock.ReachedMillis(now), now)) << ms;
  }
}

TEST(MajorityClock, AMessageFromBeforeAFreezeTellsNothingHoweverLateItComes) {
  MajorityClock clock;
  clock.SetVoters({"b", "c", "d", "e"});
  for (const char* member : {"b", "c", "d", "e"}) clock.Hear(member, kTrue, {kTrue, 0});
  const auto at = [](int64_t ms) { return LocalTime{kTrue + kDay + ms, ms}; };
  for (int64_t ms = 1400; ms <= 2000; ms += 200) clock.Hear("b", at(ms).wall_ms, at(ms));
  for (const char* member : {"c", "d", "e"}) clock.Hear(member, kTrue + 1650, at(2050));
  EXPECT_TRUE(clock.MayBeLate(clock.ReachedMillis(at(2060)), at(2060)));
  for (const char* member : {"c", "d"}) clock.Hear(member, at(2200).wall_ms, at(2200));
  EXPECT_EQ(clock.ReachedMillis(at(2210)), at(2210).wall_ms);
  EXPECT_EQ(clock.NowMillis(at(2210)), at(2210).wall_ms);
}

TEST(MajorityClock, MessagesThatWaitedInAQueueHoldNoEstimateBack) {
  for (const int64_t fast_ms : {int64_t{0}, kDay}) {
    MajorityClock clock;
    clock.SetVoters({"b", "c"});
    const auto at = [&](int64_t ms) { return LocalTime{kTrue + fast_ms + ms, ms}; };
    for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, at(0));
    for (const char* member : {"b", "c"}) {
      clock.Hear(member, kTrue + 200, at(8000));
      EXPECT_EQ(clock.NowMillis(at(8000)), kTrue + 8000);
    }
    EXPECT_TRUE(clock.MayBeLate(clock.ReachedMillis(at(8000)), at(8000)));
  }
}

TEST(MajorityClock, AfterAPauseTheStampOfASlowClockIsLate) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, {kTrue - kDay, 0});
  for (const int64_t pause_ms : {200, 6000}) {
    const LocalTime now{kTrue - kDay + pause_ms, pause_ms};
    EXPECT_EQ(clock.MayBeLate(clock.ReachedMillis(now), now), pause_ms == 6000);
  }
}

TEST(MajorityClock, AfterItsOwnClockLeapsStampsAreLateUntilLaterReadingsTell) {
  for (const int64_t others_leap : {int64_t{0}, kDay}) {
    MajorityClock clock;
    clock.SetVoters({"b", "c"});
    const auto at = [](int64_t elapsed_ms) {
      return LocalTime{kTrue + kDay + elapsed_ms, elapsed_ms};
    };
    const auto late = [&](int64_t elapsed_ms) {
      return clock.MayBeLate(clock.ReachedMillis(at(elapsed_ms)), at(elapsed_ms));
    };
    for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, {kTrue, 0});
    EXPECT_TRUE(late(10));
    clock.Hear("b", kTrue + 5, at(20));  // It was sent before the leap.
    EXPECT_TRUE(late(30));
    for (const char* member : {"b", "c"}) clock.Hear(member, kTrue + others_leap + 600, at(600));
    EXPECT_FALSE(late(610));
    EXPECT_EQ(clock.ReachedMillis(at(610)), kTrue + others_leap + 610);
  }
}

TEST(MajorityClock, DelayedMessagesLeaveTheOwnClockInUse) {
  MajorityClock clock;
  clock.SetVoters({"b"});
  clock.Hear("b", kTrue - 40, {kTrue, 0});
  clock.Hear("b", kTrue + 160, {kTrue + 1500, 1500});
  EXPECT_EQ(clock.ReachedMillis({kTrue + 1500, 1500}), kTrue + 1500);
  clock.Hear("b", kTrue - kDay, {kTrue + 2500, 2500});
  EXPECT_EQ(clock.ReachedMillis({kTrue + 2500, 2500}), kTrue - kDay);
}

TEST(MajorityClock, AStampIsLateIfSlowMessagesOrSilenceCouldExplainIt) {
  const auto late = [](int64_t behind_ms, int64_t round_trip_ms, int64_t silence_ms) {
    MajorityClock clock;
    clock.SetVoters({"b", "c"});
    for (const char* member : {"b", "c"})
      clock.Hear(member, kTrue - behind_ms, {kTrue, 0}, round_trip_ms);
    const LocalTime now{kTrue + silence_ms, silence_ms};
    return clock.MayBeLate(clock.ReachedMillis(now), now);
  };
  EXPECT_FALSE(late(300, 600, 0));
  EXPECT_TRUE(late(600, 600, 0));
  EXPECT_TRUE(late(3000, 3000, 0));
  EXPECT_FALSE(late(3000, 2, 0));  // Its own clock is fast.
  EXPECT_TRUE(late(0, 2, 2000));
}

TEST(MajorityClock, AJumpOfTheSteadyClockReachesNothing) {
  MajorityClock clock;
  clock.SetVoters({"b", "c"});
  for (const char* member : {"b", "c"}) clock.Hear(member, kTrue, {kTrue, 0});
  for (const int64_t wall_ms : {kTrue, kTrue + kDay}) {
    EXPECT_LE(clock.ReachedMillis({wall_ms, kDay}), kTrue + 1000);
  }
  EXPECT_LE(clock.NowMillis({kTrue, kDay}), kTrue + 1000);
  const LocalTime later{kTrue + kDay + 9000, kDay + 9000};
  clock.Hear("b", kTrue + 9000, later);  // The other is never heard again.
  EXPECT_GE(clock.ReachedMillis(later), kTrue + 9000);
  EXPECT_LE(clock.ReachedMillis(later), kTrue + 10'000);
}

TEST(MajorityClock, ASlowClockIsCorrectedThoughAMemberIsDown) {
  for (const bool was_heard : {false, true}) {
    MajorityClock clock;
    clock.SetVoters({"b", "c"});
    if (was_heard) clock.Hear("c", kTrue, {kTrue - kDay, 0});
    const LocalTime now{kTrue - kDay + 9000, 9000};
    clock.Hear("b", kTrue + 9000, now);
    EXPECT_EQ(clock.NowMillis(now), kTrue + 9000);
  }
}

TEST(MajorityClock, OneWrongClockOfThreeThatAreUpMovesNoEstimate) {
  for (const int64_t error : {-kDay, kDay}) {
    for (const bool own : {false, true}) {
      MajorityClock clock;
      clock.SetVoters({"b", "c", "d", "e"});
      const LocalTime now{kTrue + (own ? error : 0), 0};
      clock.Hear("b", kTrue + (own ? 0 : error), now);
      clock.Hear("c", kTrue, now);
      EXPECT_EQ(clock.NowMillis(now), kTrue);
    }
  }
}

TEST(MajorityClock, TheOnlyVoterIsAMajority) {
  MajorityClock clock;
  clock.SetVoters({});
  EXPECT_TRUE(clock.known());
  EXPECT_EQ(clock.ReachedMillis({kTrue, 0}), kTrue);
}

}  // namespace
}  // namespace underway::replica
