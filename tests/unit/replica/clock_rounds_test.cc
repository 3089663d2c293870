#include "replica/clock_rounds.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

constexpr int64_t kTrue = 1'000'000'000;
constexpr int64_t kDay = 86'400'000;
constexpr LocalTime kRight{kTrue, 0};

class ClockRoundsTest : public testing::Test {
 protected:
  ClockRoundsTest() { rounds_.SetVoters({"a", "b", "c"}); }

  uint64_t Ask() {
    rounds_.Request();
    return rounds_.TakeQuestion().value();
  }
  void Wait(uint32_t ticks, LocalTime now) {
    for (; ticks > 0; --ticks) {
      EXPECT_FALSE(rounds_.TakeResult(now));
      rounds_.Tick();
    }
  }
  SetTime Time(LocalTime now) { return rounds_.TakeResult(now).value().time.value(); }

  ClockRounds rounds_{"a", UINT64_MAX - 1};  // Its ids wrap around.
};

TEST_F(ClockRoundsTest, AMajorityThatAgreesSettlesItAndTheOwnClockGivesTheDate) {
  rounds_.OnAnswer("b", Ask(), kTrue + 300);
  const SetTime time = Time(kRight);
  EXPECT_EQ(time.Date(), kTrue);
  EXPECT_EQ(time.reached_ms, kTrue);
}

TEST_F(ClockRoundsTest, OneWrongClockOfThreeMovesNothing) {
  for (const int64_t error : {-kDay, kDay}) {
    for (int wrong = 0; wrong < 3; ++wrong) {
      const auto shows = [&](int member) { return kTrue + (member == wrong ? error : 0); };
      const uint64_t id = Ask();
      rounds_.OnAnswer("b", id, shows(1));
      if (wrong != 2) Wait(ClockRounds::kPatienceTicks - 1, {shows(0), 0});
      rounds_.OnAnswer("c", id, shows(2));
      const SetTime time = Time({shows(0), 0});
      EXPECT_EQ(time.Date(), kTrue);
      EXPECT_EQ(time.reached_ms, kTrue);
    }
  }
}

TEST_F(ClockRoundsTest, OfTwoThatDisagreeTheLaterDatesAndTheEarlierExpires) {
  for (const uint32_t patience : {ClockRounds::kPatienceTicks, 0U}) {  // Then c has gone silent.
    rounds_.OnAnswer("b", Ask(), kTrue + kDay);
    Wait(patience, kRight);
    const SetTime time = Time(kRight);
    EXPECT_EQ(time.Date(), kTrue + kDay);
    EXPECT_EQ(time.reached_ms, kTrue);
  }
  rounds_.OnHeard("c");
  rounds_.OnAnswer("b", Ask(), kTrue + kDay);
  EXPECT_FALSE(rounds_.TakeResult(kRight));
}

TEST_F(ClockRoundsTest, NoEarlierReadingAndNoOutsiderCounts) {
  const uint64_t earlier = Ask();
  for (const char* member : {"b", "c"}) rounds_.OnAnswer(member, earlier, kTrue);
  Time(kRight);
  const uint64_t id = Ask();
  rounds_.OnAnswer("b", earlier, kTrue);
  rounds_.OnAnswer("c", id + 1, kTrue);  // Of another run.
  rounds_.OnAnswer("learner", id, kTrue);
  Wait(ClockRounds::kGiveUpTicks, kRight);
  EXPECT_FALSE(rounds_.TakeResult(kRight).value().time);
}

TEST_F(ClockRoundsTest, HalfOfTheClocksReachNoTime) {
  rounds_.SetVoters({"a", "b", "c", "d"});
  const uint64_t id = Ask();
  rounds_.OnAnswer("b", id, kTrue + kDay);
  for (const char* member : {"c", "d"}) rounds_.OnAnswer(member, id, kTrue);
  EXPECT_EQ(Time({kTrue + kDay, 0}).reached_ms, kTrue);
}

TEST_F(ClockRoundsTest, RequestsGatherBehindOpenRounds) {
  Ask();
  const uint64_t second = Ask();
  const uint64_t ticket = rounds_.Request();
  EXPECT_FALSE(rounds_.TakeQuestion());
  EXPECT_EQ(rounds_.Request(), ticket);
  rounds_.OnAnswer("b", second, kTrue);
  for (const uint64_t back : {2, 1}) EXPECT_EQ(rounds_.TakeResult(kRight)->ticket, ticket - back);
  EXPECT_EQ(rounds_.TakeQuestion(), second + 1);
  EXPECT_FALSE(rounds_.TakeResult(kRight));
}

TEST(SetTime, ADateGoesOnWithTheWorkButNotWithAStepOfTheClock) {
  const SetTime time = SetTime::Own(kRight);
  for (const int64_t step : {-kDay, int64_t{0}, kDay}) {
    EXPECT_EQ(time.DateAt({kTrue + 9000 + step, 9000}), kTrue + 9000);
  }
}

}  // namespace
}  // namespace underway::replica
