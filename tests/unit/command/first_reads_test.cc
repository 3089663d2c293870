#include "command/first_reads.h"

#include <gtest/gtest.h>

namespace underway::command {
namespace {

TEST(FirstReadsTest, ThoseThatWaitTogetherWantTheNewestOfTheirPositions) {
  FirstReads reads;
  const auto group = reads.Join("report", 5);
  EXPECT_EQ(reads.Join("report", 7), group);
  EXPECT_EQ(reads.Join("report", 6), group);
  EXPECT_NE(reads.Join("other", 9), group);
  Position asked = 0;
  reads.Choose(*group, [&](Position wanted) {
    asked = wanted;
    return nullptr;
  });
  EXPECT_EQ(asked, Position(7));
}

}  // namespace
}  // namespace underway::command
