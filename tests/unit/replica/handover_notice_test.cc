#include "replica/handover_notice.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

const Clock::time_point kStart = Clock::time_point() + 1h;

TEST(HandoverNotice, WaitsForAWriteThatCannotBeRetriedAndThenAdmitsNoMore) {
  HandoverNotice notice;
  EXPECT_FALSE(notice.TryToEnd(kStart));
  HandoverNotice::Hold hold = notice.Prolong(kStart + 1ms);
  ASSERT_TRUE(hold);
  EXPECT_FALSE(notice.TryToEnd(kStart + 100ms));
  hold.reset();
  EXPECT_TRUE(notice.TryToEnd(kStart + 100ms));
  EXPECT_FALSE(notice.Prolong(kStart + 101ms));
  notice.Reset();
  EXPECT_TRUE(notice.Prolong(kStart + 102ms));
}

TEST(HandoverNotice, IsLongOnlyWhileAnOldDriverWrites) {
  HandoverNotice notice;
  notice.NoteOldDriver(kStart);
  EXPECT_FALSE(notice.TryToEnd(kStart + 1s));
  EXPECT_FALSE(notice.TryToEnd(kStart + 1200ms));
  EXPECT_TRUE(notice.TryToEnd(kStart + 1300ms));
  notice.Reset();
  EXPECT_FALSE(notice.TryToEnd(kStart + 2min));
  EXPECT_TRUE(notice.TryToEnd(kStart + 2min + 10ms));
}

}  // namespace
}  // namespace underway::replica
