#include "command/cursors/cursors.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "bson/builder.h"
#include "command/cursors/batches.h"

namespace underway::command {
namespace {

using namespace std::chrono_literals;

std::shared_ptr<Cursor> Holding(size_t bytes, bool patient = false) {
  const bson::Document document = bson::Builder().Add("a", std::string(bytes, 'x')).Finish();
  return std::make_shared<Cursor>(
      Cursor{.ns = "d.c", .patient = patient, .stream = StreamOf({document})});
}

std::shared_ptr<Cursor> Borrow(Cursors& cursors, int64_t id) {
  return cursors.Borrow(id, "d.c", "", "");
}

TEST(Cursors, ServesOneRequestAtATime) {
  Cursors cursors({});
  const int64_t id = cursors.Add(Holding(0));
  const auto cursor = Borrow(cursors, id);
  EXPECT_THROW(Borrow(cursors, id), Error);
  cursors.Return(id, *cursor);
  EXPECT_EQ(Borrow(cursors, id), cursor);
}

TEST(Cursors, ABatchFailsIfItsCursorWasKilledMeanwhile) {
  Cursors cursors({});
  const int64_t id = cursors.Add(Holding(0));
  const auto cursor = Borrow(cursors, id);
  EXPECT_TRUE(cursors.Close(id));
  EXPECT_THROW(cursors.Return(id, *cursor), Error);
}

TEST(Cursors, EachLimitOnTimeClosesItsOwn) {
  Cursors cursors({});
  cursors.Add(Holding(0));
  cursors.Add(Holding(0, /*patient=*/true));
  Borrow(cursors, cursors.Add(Holding(0)));
  using Step = std::pair<Clock::duration, size_t>;
  for (const auto& [later, open] : {Step(1min, 3), Step(11min, 2), Step(31min, 1), Step(13h, 0)}) {
    cursors.Expire(Clock::now() + later);
    EXPECT_EQ(cursors.open(), open);
  }
  EXPECT_EQ(cursors.timed_out(), 3);
}

TEST(Cursors, ClosingOneMakesRoomForAnother) {
  Cursors cursors({.max_idle_bytes = 1000});
  const int64_t id = cursors.Add(Holding(600));
  EXPECT_THROW(cursors.Add(Holding(600)), Error);
  cursors.Close(id);
  EXPECT_NO_THROW(cursors.Add(Holding(600)));
}

}  // namespace
}  // namespace underway::command
