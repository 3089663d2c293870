#include "replica/waits.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace underway::replica {
namespace {

using testing::UnorderedElementsAre;

class WaitsTest : public testing::Test {
 protected:
  Done Record(const char* name) {
    return [this, name](const std::optional<Error>& error) {
      ended_.push_back(fmt::format("{} {}", name, error ? CodeName(error->code()) : "ok"));
    };
  }

  Waits waits_;
  std::vector<std::string> ended_;
};

TEST_F(WaitsTest, AnotherLeadersEntryDoesNotAcknowledgeAWrite) {
  waits_.BeginLeading(2);
  waits_.AwaitCommitted(2, 5, Record("committed"));
  waits_.AwaitCommitted(2, 6, Record("replaced"));
  waits_.EndLeading(5);
  waits_.OnApplied(9);
  waits_.AwaitCommitted(2, 7, Record("late"));
  waits_.BeginLeading(4);
  waits_.AwaitCommitted(2, 8, Record("later"));
  EXPECT_THAT(ended_,
              UnorderedElementsAre("committed ok", "replaced InterruptedDueToReplStateChange",
                                   "late InterruptedDueToReplStateChange",
                                   "later InterruptedDueToReplStateChange"));
}

TEST_F(WaitsTest, AFormerLeaderThatCannotApplyGivesUp) {
  waits_.BeginLeading(2);
  waits_.AwaitCommitted(2, 5, Record("stuck"));
  waits_.Expire(Clock::now() + std::chrono::hours(1));
  waits_.EndLeading(5);
  EXPECT_TRUE(ended_.empty());
  waits_.Expire(Clock::now() + std::chrono::seconds(1));
  EXPECT_THAT(ended_, UnorderedElementsAre("stuck InterruptedDueToReplStateChange"));
}

TEST_F(WaitsTest, EachWaitEndsOnce) {
  const Deadline now = Clock::now();
  waits_.AwaitApplied(3, now, Record("met"));
  waits_.AwaitApplied(4, now, Record("slow"));
  waits_.AwaitApplied(5, kNoDeadline, Record("patient"));
  waits_.OnApplied(3);
  waits_.Expire(now);
  waits_.Stop();
  waits_.AwaitApplied(4, kNoDeadline, Record("after"));
  waits_.OnApplied(9);
  EXPECT_THAT(ended_,
              UnorderedElementsAre("met ok", "slow ExceededTimeLimit",
                                   "patient InterruptedAtShutdown", "after InterruptedAtShutdown"));
}

}  // namespace
}  // namespace underway::replica
