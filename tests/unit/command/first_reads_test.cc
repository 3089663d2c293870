#include "command/cursors/first_reads.h"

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

TEST(FirstReadsTest, AGroupKeepsItsSnapshotAndALaterReadGetsItsOwn) {
  // Only their addresses are used.
  const auto newer = [](Position /*wanted*/) {
    return std::reinterpret_pointer_cast<const store::Snapshot>(std::make_shared<int64_t>());
  };
  FirstReads reads;
  const auto first = reads.Join("report", 5);
  EXPECT_FALSE(reads.Choose(*first, [](Position /*wanted*/) { return nullptr; }));
  const auto second = reads.Join("report", 6);
  const auto chosen = reads.Choose(*first, newer);
  ASSERT_TRUE(chosen);
  EXPECT_TRUE(reads.Choose(*second, newer) == chosen);
  EXPECT_FALSE(reads.Choose(*reads.Join("report", 7), newer) == chosen);
}

}  // namespace
}  // namespace underway::command
