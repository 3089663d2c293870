// Keys that are long and begin alike take little disk, and must not take much memory instead.
#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include "base/check.h"
#include "engine/options.h"
#include "engine/partitioner.h"
#include "support/temp_dir.h"

namespace underway::engine {
namespace {

constexpr size_t kMiB = 1 << 20;

class LongKeysTest : public testing::TestWithParam<bool> {
 protected:
  LongKeysTest() {
    rocksdb::Options options({}, FamilyOptions({.block_bytes = 4096, .point_reads = GetParam()},
                                               cache_, 16 * kMiB, scheduler_));
    options.memtable_factory = rocksdb::Options().memtable_factory;
    options.create_if_missing = options.disable_auto_compactions = true;
    options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 1000;
    options.sst_partitioner_factory = std::make_shared<Partitioning>();
    rocksdb::DB* opened = nullptr;
    CHECK(rocksdb::DB::Open(options, dir_.path(), &opened).ok());
    db_.reset(opened);
  }

  static std::string Key(size_t shared, int number) {
    return std::string(shared, 'x') + std::to_string(100'000 + number);
  }
  void Flush(size_t shared, int first, int end, size_t value_bytes = 0) {
    rocksdb::WriteOptions unlogged;
    unlogged.disableWAL = true;
    for (int i = first; i < end; ++i) {
      ASSERT_TRUE(db_->Put(unlogged, Key(shared, i), std::string(value_bytes, 'v')).ok());
    }
    ASSERT_TRUE(db_->Flush({}).ok());
  }
  uint64_t MostBlocksInATable() {
    rocksdb::TablePropertiesCollection tables;
    EXPECT_TRUE(db_->GetPropertiesOfAllTables(&tables).ok());
    uint64_t most = 0;
    for (const auto& [name, table] : tables) most = std::max(most, table->num_data_blocks);
    return most;
  }
  bool Has(const std::string& key) {
    std::string value;
    return db_->Get({}, key, &value).ok();
  }

  const test::TempDir dir_;
  const std::shared_ptr<rocksdb::Cache> cache_ = NewBlockCache(2 * kMiB);
  const std::shared_ptr<runtime::Scheduler> scheduler_ = runtime::MakeScheduler();
  std::unique_ptr<rocksdb::DB> db_;
};

TEST_P(LongKeysTest, ManyShareABlock) {
  Flush(8000, 0, 640);
  EXPECT_EQ(MostBlocksInATable(), 10);
  EXPECT_TRUE(Has(Key(8000, 333)));
}

TEST_P(LongKeysTest, SoDoKeysOfMegabytes) {
  Flush(5 * kMiB, 0, 8);
  EXPECT_EQ(MostBlocksInATable(), 1);
  EXPECT_TRUE(Has(Key(5 * kMiB, 3)));
}

TEST_P(LongKeysTest, ACompactionEndsATableWhoseIndexIsFull) {
  // Each value fills a block, so each key is a separator.
  Flush(2 * kMiB, 0, 6, 5 * kMiB);
  Flush(2 * kMiB, 5, 12, 5 * kMiB);
  ASSERT_TRUE(db_->CompactRange({}, nullptr, nullptr).ok());
  EXPECT_EQ(MostBlocksInATable(), 9);
  EXPECT_TRUE(Has(Key(2 * kMiB, 11)));
}

TEST_P(LongKeysTest, TablesAreNotPinnedFarPastTheCache) {
  for (int i = 0; i < 60; ++i) Flush(100'000, i, i + 1);
  EXPECT_LT(cache_->GetPinnedUsage(), 3 * kMiB);
  EXPECT_TRUE(Has(Key(100'000, 59)));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutFilters, LongKeysTest, testing::Bool());

}  // namespace
}  // namespace underway::engine
