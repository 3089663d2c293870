#include "command/write_numbers.h"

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
