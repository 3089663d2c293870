#include "engine/compaction_outputs.h"

#include <gtest/gtest.h>

namespace underway::engine {
namespace {

bool Runs(std::string_view /*table*/) { return false; }
bool FirstHasEnded(std::string_view table) { return table == "1.sst"; }

TEST(CompactionOutputsTest, OneCountsUntilItsRoomHasComeBack) {
  CompactionOutputs outputs;
  outputs.Add(7, "store/1.sst", 60);
  outputs.Add(7, "store/2.sst", 40);
  EXPECT_EQ(outputs.Bytes(/*free_bytes=*/500, Runs), 100);
  EXPECT_EQ(outputs.Bytes(530, FirstHasEnded), 70);
  EXPECT_EQ(outputs.Bytes(900, FirstHasEnded), 0);
  EXPECT_EQ(outputs.Bytes(100, FirstHasEnded), 0);
}

TEST(CompactionOutputsTest, OneThatIsGivenUpCountsNoMore) {
  CompactionOutputs outputs;
  outputs.Add(7, "store/1.sst", 60);
  outputs.Add(8, "store/2.sst", 40);
  outputs.Forget(7);
  EXPECT_EQ(outputs.Bytes(500, Runs), 40);
}

}  // namespace
}  // namespace underway::engine
