#include "engine/small_tables.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/compaction_filter.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/check.h"
#include "base/coding.h"
#include "engine/compactor.h"
#include "runtime/scheduler.h"
#include "support/temp_dir.h"

namespace underway::engine {
namespace {

// Holds the first compaction that meets the key "held".
class Hold : public rocksdb::CompactionFilter {
 public:
  const char* Name() const override { return "Hold"; }
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
              std::string* /*changed*/, bool* /*is_changed*/) const override {
    if (key == "held" && !met_.exchange(true)) {
      reached.count_down();
      released.wait();
    }
    return false;
  }

  mutable std::latch reached{1}, released{1};

 private:
  mutable std::atomic<bool> met_ = false;
};

class SmallTablesTest : public testing::Test {
 protected:
  SmallTablesTest() {
    rocksdb::Options options;
    options.create_if_missing = options.disable_auto_compactions = true;
    options.compaction_filter = &hold_;
    rocksdb::DB* opened = nullptr;
    CHECK(rocksdb::DB::Open(options, dir_.path(), &opened).ok());
    db_.reset(opened);
    small_.Stop();  // So that it works on this thread.
  }

  std::vector<rocksdb::SstFileMetaData> NewestFirst() {
    rocksdb::ColumnFamilyMetaData family;
    db_->GetColumnFamilyMetaData(&family);
    return family.levels[0].files;
  }
  void Flush(const std::string& key, const std::string& value) {
    ASSERT_TRUE(db_->Put({}, key, value).ok() && db_->Flush({}).ok());
    const rocksdb::SstFileMetaData table = NewestFirst().front();
    small_.OnFlushed(*db_, db_->DefaultColumnFamily(), table.name, table.size);
  }
  std::string Get(const std::string& key) {
    std::string value;
    EXPECT_TRUE(db_->Get({}, key, &value).ok());
    return value;
  }

  const test::TempDir dir_;
  Hold hold_;
  std::unique_ptr<rocksdb::DB> db_;
  runtime::Scheduler scheduler_;
  SmallTables small_{scheduler_};
};

TEST_F(SmallTablesTest, MergesSmallTablesAndLeavesALargeOneAlone) {
  Flush("large", RandomBytes(3 << 20));
  const std::string large = NewestFirst().front().name;
  for (int i = 0; i < 20; ++i) {
    Flush("small", std::to_string(i));
    EXPECT_LE(NewestFirst().size(), 3);
  }
  EXPECT_EQ(NewestFirst().back().name, large);
  EXPECT_EQ(Get("small"), "19");
}

TEST_F(SmallTablesTest, ANearlyEmptyFlushJoinsThePile) {
  Flush("large", RandomBytes(32 << 20));
  for (int i = 0; i < 8; ++i) {
    Flush(std::to_string(i), RandomBytes(50 << 10));
    Flush("small", std::to_string(i));
  }
  EXPECT_LE(NewestFirst().size(), 3);
}

TEST_F(SmallTablesTest, GoesOnMergingWhileACompactionHoldsOlderTables) {
  Flush("held", RandomBytes(3 << 20));
  Flush("small", "old");
  Flush("small", "older than the rest");
  std::vector<std::string> taken;
  for (const rocksdb::SstFileMetaData& table : NewestFirst()) taken.push_back(table.name);
  std::jthread compaction([&] { EXPECT_TRUE(db_->CompactFiles({}, taken, 1).ok()); });
  hold_.reached.wait();
  for (int i = 0; i < 20; ++i) Flush("small", std::to_string(i));
  hold_.released.count_down();
  compaction.join();
  EXPECT_LE(NewestFirst().size(), 2);
  EXPECT_EQ(Get("small"), "19");
}

TEST_F(SmallTablesTest, LetsACompactorThatItHasHeldUpGoFirst) {
  Compactor compactor(*db_, db_->DefaultColumnFamily(), 1,
                      {.limits = [] { return CompactionLimits{}; }});
  const auto look = [&] {
    for (compactor.Wake(); !compactor.idle();) std::this_thread::yield();
  };
  SmallTables yielding(scheduler_, [](auto*) {}, [&](auto*) { return compactor.awaits_level0(); });
  yielding.Stop();
  // It has fallen behind, so these are all flushed before it hears of the first.
  constexpr size_t kBacklog = 9;
  for (size_t i = 0; i < CompactionLimits::kLevel0Tables + kBacklog; ++i) {
    const bool first = i == CompactionLimits::kLevel0Tables;
    ASSERT_TRUE(db_->Put({}, first ? "held" : "small", "v").ok() && db_->Flush({}).ok());
  }
  const std::vector<rocksdb::SstFileMetaData> tables = NewestFirst();
  std::jthread merges([&] {
    for (size_t i = kBacklog; i-- > 0;) {
      yielding.OnFlushed(*db_, db_->DefaultColumnFamily(), tables[i].name, tables[i].size);
    }
  });
  hold_.reached.wait();
  look();
  hold_.released.count_down();
  merges.join();
  EXPECT_EQ(NewestFirst().size(), tables.size() - 2);  // Only the merge that had begun.
  look();
  EXPECT_THAT(NewestFirst(), testing::IsEmpty());
  EXPECT_FALSE(compactor.awaits_level0());
}

}  // namespace
}  // namespace underway::engine
