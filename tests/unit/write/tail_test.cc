#include "write/tail.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace underway::write {
namespace {

// There are more slots than cells, and some are written far more often than others.
TEST(Tail, FindsWhatAMapOfTheLatestWritesDoes) {
  std::mt19937 random(1);
  const auto any_slot = [&] {
    return SessionSlot(std::to_string(random() % (random() % 4 == 0 ? 50 : 300'000)));
  };
  Tail tail;
  for (int term = 0; term < 2; ++term, tail.Clear()) {
    std::map<std::string, Position> written;
    Position floor = 0;
    int found = 0;
    for (Position position = 1; position <= 1500; ++position) {
      auto batch = std::make_shared<Batch>(Batch{.position = position});
      for (int i = 0; i < 200; ++i) {
        const std::string slot = any_slot();
        if (std::exchange(written[slot], position) == position) continue;
        batch->items.push_back({slot, fmt::to_string(position)});
      }
      tail.Add(batch);
      if (random() % 200 == 0) floor = floor + random() % (position - floor);
      Batches forgotten;
      tail.Trim(floor, random() % 8, forgotten);

      for (int i = 0; i < 100; ++i) {
        const std::string slot = any_slot();
        const Position after = floor + random() % (position - floor);
        const Latest latest = tail.FindAfter(slot, after);
        ASSERT_EQ(latest.batch != nullptr, written[slot] > after);
        if (!latest.batch) continue;
        ++found;
        ASSERT_TRUE(tail.MayHoldAfter(slot, after));
        ASSERT_EQ(latest.batch->position, written[slot]);
        ASSERT_EQ(latest.value, fmt::to_string(written[slot]));
      }
    }
    EXPECT_GT(found, 10'000);
  }
}

}  // namespace
}  // namespace underway::write
