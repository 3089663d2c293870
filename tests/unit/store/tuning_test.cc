#include "store/tuning.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/system_clock.h>
#include <rocksdb/utilities/stackable_db.h>

#include "store/database.h"
#include "store/store.h"
#include "support/temp_dir.h"

namespace underway::store {
namespace {

// Claims that every family has the given size.
class SizedDb : public rocksdb::StackableDB {
 public:
  SizedDb(rocksdb::DB* db, uint64_t bytes, uint64_t keys)
      : StackableDB(db), bytes_(bytes), keys_(keys) {}

  using StackableDB::GetIntProperty;
  bool GetIntProperty(rocksdb::ColumnFamilyHandle* /*family*/, const rocksdb::Slice& name,
                      uint64_t* value) override {
    *value = name == Properties::kEstimateNumKeys ? keys_ : bytes_;
    return true;
  }

 private:
  const uint64_t bytes_, keys_;
};

bool WantsCompaction(uint64_t family_bytes, int tombstones, uint64_t entry_bytes = 1000) {
  const test::TempDir dir;
  const Tuning tuning{Options()};
  rocksdb::Options options(tuning.ForDatabase(), tuning.ForFamily(Family::kSide));
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  rocksdb::DB* opened = nullptr;
  CHECK(rocksdb::DB::Open(options, dir.path(), &opened).ok());
  SizedDb db(opened, family_bytes, family_bytes / entry_bytes);
  engine::FitToSize(db, db.DefaultColumnFamily());
  for (int i = 0; i < tombstones; ++i) CHECK(db.Delete({}, fmt::format("{:016}", i)).ok());
  CHECK(db.Flush({}).ok());
  uint64_t pending = 0;
  CHECK(opened->GetIntProperty(rocksdb::DB::Properties::kCompactionPending, &pending));
  return pending > 0;
}

TEST(TuningTest, ARunOfTombstonesIsCompactedOnlyIfLongForItsFamily) {
  EXPECT_TRUE(WantsCompaction(1 << 20, 20'000));
  EXPECT_FALSE(WantsCompaction(512 << 20, 20'000));
  EXPECT_TRUE(WantsCompaction(512 << 20, 70'000));
  EXPECT_FALSE(WantsCompaction(16 << 20, 20'000, /*entry_bytes=*/16));
  EXPECT_TRUE(WantsCompaction(16 << 20, 70'000, /*entry_bytes=*/16));
}

class LaterEnv : public rocksdb::EnvWrapper {
 public:
  LaterEnv() : EnvWrapper(Default()) { system_clock_ = std::make_shared<Clock>(days); }

  std::atomic<int64_t> days = 0;

 private:
  struct Clock : rocksdb::SystemClockWrapper {
    explicit Clock(const std::atomic<int64_t>& days) : SystemClockWrapper(Default()), days(days) {}
    const char* Name() const override { return "later"; }
    rocksdb::Status GetCurrentTime(int64_t* seconds) override {
      *seconds = std::time(nullptr) + days * 86'400;
      return {};
    }
    const std::atomic<int64_t>& days;
  };
};

TEST(TuningTest, AgeAloneRewritesNoTable) {
  const test::TempDir dir;
  LaterEnv env;
  const Tuning tuning{Options{.env = &env}};
  const Database database(tuning, dir.path(), /*create=*/true);
  rocksdb::DB& db = database.db();
  for (int i = 0; i < kFamilyCount; ++i) {
    rocksdb::ColumnFamilyHandle* family = database.handle(static_cast<Family>(i));
    ASSERT_TRUE(db.SetOptions(family, {{"disable_auto_compactions", "true"}}).ok());
    for (const int days : {0, 31, 4000}) {
      env.days = days;
      ASSERT_TRUE(db.Put({}, family, "some key", "value").ok() && db.Flush({}, family).ok());
      uint64_t pending = 0;
      ASSERT_TRUE(db.GetIntProperty(family, rocksdb::DB::Properties::kCompactionPending, &pending));
      EXPECT_EQ(pending, 0) << family->GetName() << " after " << days << " days";
    }
    EXPECT_EQ(db.GetOptions(family).ttl, 0);
    EXPECT_EQ(db.GetOptions(family).periodic_compaction_seconds, 0);
  }
}

TEST(TuningTest, FiltersAreWholeOnlyWhileTheCacheCanKeepThemAll) {
  const test::TempDir dir;
  const Tuning tuning{Options{.cache_bytes = uint64_t{3} << 30}};
  rocksdb::Options options(tuning.ForDatabase(), tuning.ForFamily(Family::kDocuments));
  options.create_if_missing = options.fail_if_options_file_error = true;
  int key = 0;
  for (const auto& [keys, kind] :
       {std::pair(100'000'000, "fullfilter."), std::pair(1'200'000'000, "partitionedfilter.")}) {
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, dir.path(), &opened).ok());
    SizedDb db(opened, keys, keys);
    engine::FitToSize(db, db.DefaultColumnFamily());
    ASSERT_TRUE(db.Put({}, fmt::format("{:016}", ++key), "value").ok() && db.Flush({}).ok());

    rocksdb::ColumnFamilyMetaData family;
    opened->GetColumnFamilyMetaData(&family);
    std::string table;
    const std::string path = dir.path() / family.levels[0].files[0].relative_filename;
    ASSERT_TRUE(rocksdb::ReadFileToString(options.env, path, &table).ok());
    EXPECT_NE(table.find(kind), std::string::npos);
    std::string value;
    for (int i = 1; i <= key; ++i) EXPECT_TRUE(db.Get({}, fmt::format("{:016}", i), &value).ok());
  }
}

}  // namespace
}  // namespace underway::store
