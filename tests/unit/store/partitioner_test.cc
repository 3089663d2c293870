#include "engine/partitioner.h"

#include <gtest/gtest.h>

#include "store/rocks.h"

namespace underway::store {
namespace {

TEST(PartitioningTest, SmallPrefixesShareATableButNoneSpansABuild) {
  engine::Partitioning partitioning;
  engine::Partitioning::PrefixIds building;
  building.Put(5, {});
  partitioning.SetBuilding(building);
  const auto partitioner = partitioning.CreatePartitioner({});
  const auto ends = [&](uint32_t last, uint32_t next, uint64_t bytes) {
    const std::string a = PrefixBytes({Family::kIndexes, last});
    const std::string b = PrefixBytes({Family::kIndexes, next});
    return partitioner->ShouldPartition({a, b, bytes}) == rocksdb::kRequired;
  };
  EXPECT_FALSE(ends(1, 1, 1 << 30));
  EXPECT_FALSE(ends(1, 4, 1000));
  EXPECT_TRUE(ends(1, 4, 2 << 20));
  EXPECT_TRUE(ends(4, 6, 1000));
  EXPECT_TRUE(ends(5, 6, 1000));
  EXPECT_FALSE(ends(6, 9, 1000));
}

}  // namespace
}  // namespace underway::store
