#include "command/drivers/write_numbers.h"

#include <gtest/gtest.h>

namespace underway::command {
namespace {

using enum WriteNumbers::Verdict;

class WriteNumbersTest : public testing::Test {
 protected:
  const std::shared_ptr<WriteNumbers::Link> one_ = std::make_shared<WriteNumbers::Link>();
  const std::shared_ptr<WriteNumbers::Link> other_ = std::make_shared<WriteNumbers::Link>();
  const Clock::time_point now_ = Clock::now();
  WriteNumbers numbers_;
};

TEST_F(WriteNumbersTest, DoubtBeginsAtASkipAndEnds) {
  EXPECT_EQ(numbers_.Claim({7, 1, one_}, now_), kAdmitted);
  EXPECT_EQ(numbers_.Claim({7, 1, other_}, now_), kAdmitted);
  EXPECT_EQ(numbers_.Claim({7, 3, one_}, now_), kAdmitted);
  EXPECT_EQ(numbers_.Claim({7, 3, other_}, now_), kInDoubt);
  EXPECT_EQ(numbers_.Claim({7, 1, other_}, now_), kTooOld);
  EXPECT_EQ(numbers_.Claim({7, 3, other_}, now_ + WriteNumbers::kDoubt), kAdmitted);
}

TEST_F(WriteNumbersTest, AWriteThatMayBeResentCanTakeTheNextNumber) {
  const auto repeat_of_next = [&](uint64_t session, const auto& end_first) {
    const auto link = std::make_shared<WriteNumbers::Link>();
    link->requests = 1;
    numbers_.Claim({session, 1, link}, now_);
    end_first(link);
    numbers_.Claim({session, 2, one_}, now_);
    return numbers_.Claim({session, 2, other_}, now_);
  };
  EXPECT_EQ(repeat_of_next(1, [](const auto& link) { link->answered = 1; }), kAdmitted);
  EXPECT_EQ(repeat_of_next(2, [](const auto&) {}), kInDoubt);
  const auto close = [](const auto& link) {
    link->answered = 1;
    link->open = false;
  };
  EXPECT_EQ(repeat_of_next(3, close), kInDoubt);
  const auto refuse = [&](const auto& link) {
    link->answered = 1;
    numbers_.Release({4, 1, link});
  };
  EXPECT_EQ(repeat_of_next(4, refuse), kInDoubt);
}

TEST_F(WriteNumbersTest, ADriverThatHidesSkipsIsDoubtedUnlessTheFirstConnectionFellSilent) {
  for (const uint64_t session : {1, 2, 3}) numbers_.Claim({session, 1, one_, true}, now_);
  one_->answered_at = now_;
  const Clock::time_point later = now_ + WriteNumbers::kTogether;
  EXPECT_EQ(numbers_.Claim({1, 1, other_, true}, now_), kInDoubt);
  EXPECT_EQ(numbers_.Claim({2, 1, other_, true}, later), kAdmitted);
  ++one_->requests;
  EXPECT_EQ(numbers_.Claim({3, 1, other_, true}, later), kShared);
  EXPECT_TRUE(numbers_.DoubtsWithoutSkip(3, later));
}

TEST_F(WriteNumbersTest, OnlyTheHolderReleasesANumber) {
  numbers_.Claim({7, 2, one_}, now_);
  numbers_.Release({7, 2, other_});
  EXPECT_EQ(numbers_.Claim({7, 2, other_}, now_), kInDoubt);
  numbers_.Release({7, 2, one_});
  EXPECT_EQ(numbers_.Claim({7, 2, other_}, now_), kAdmitted);
  ++other_->requests;
  numbers_.Release({7, 2, other_});
  EXPECT_EQ(numbers_.Claim({7, 2, one_}, now_), kShared);
}

TEST_F(WriteNumbersTest, ANumberIsUnansweredOnlyIfEveryAttemptWas) {
  const auto attempt = [&](bool answered) {
    const auto link = std::make_shared<WriteNumbers::Link>();
    link->requests = 1;
    const WriteNumbers::Verdict verdict = numbers_.Claim({7, 2, link}, now_);
    link->answered = answered ? 1 : 0;
    link->open = false;
    return verdict;
  };
  EXPECT_EQ(attempt(false), kAdmitted);
  EXPECT_EQ(attempt(false), kUnanswered);
  EXPECT_EQ(attempt(true), kUnanswered);
  EXPECT_EQ(attempt(false), kAdmitted);
  EXPECT_EQ(attempt(false), kAdmitted);
}

TEST_F(WriteNumbersTest, OnlySilentSessionsAreForgotten) {
  numbers_.Claim({0, 2, one_}, now_);
  numbers_.Claim({1, 2, one_}, now_);
  for (uint64_t session = 2; session < 500'000; ++session) {
    numbers_.Claim({session, 1, one_}, now_);
    if (session % 100'000 != 0) continue;
    EXPECT_EQ(numbers_.Claim({0, 2, other_}, now_), kInDoubt);
  }
  EXPECT_EQ(numbers_.Claim({0, 2, other_}, now_), kInDoubt);
  EXPECT_EQ(numbers_.Claim({1, 2, other_}, now_), kAdmitted);
}

}  // namespace
}  // namespace underway::command
