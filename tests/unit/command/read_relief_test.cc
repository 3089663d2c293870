#include "command/drivers/read_relief.h"

#include <gtest/gtest.h>

namespace underway::command {
namespace {

Clock::time_point At(int second) { return Clock::time_point(std::chrono::seconds(second)); }

TEST(ReadRelief, AReadThatCameBackOutlastsTheNextStepAside) {
  ReadRelief::Announcement announcement;
  announcement.End(At(7));  // Every tick does so while there is none.
  announcement.Make(At(8));
  EXPECT_TRUE(announcement.TurnsAway(At(1), false));
  EXPECT_FALSE(announcement.TurnsAway(At(20), true));

  announcement.End(At(68));
  announcement.Make(At(70));
  EXPECT_FALSE(announcement.TurnsAway(At(20), true));
  EXPECT_TRUE(announcement.TurnsAway(At(69), false));
}

}  // namespace
}  // namespace underway::command
