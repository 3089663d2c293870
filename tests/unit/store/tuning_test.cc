#include "store/tuning.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/utilities/stackable_db.h>

#include "store/store.h"
#include "support/temp_dir.h"

namespace underway::store {
namespace {

// Claims that every family has the given size.
class SizedDb : public rocksdb::StackableDB {
 public:
  SizedDb(rocksdb::DB* db, uint64_t bytes) : StackableDB(db), bytes_(bytes) {}

  using StackableDB::GetIntProperty;
  bool GetIntProperty(rocksdb::ColumnFamilyHandle* /*family*/, const rocksdb::Slice& /*name*/,
                      uint64_t* value) override {
    *value = bytes_;
    return true;
  }

 private:
  const uint64_t bytes_;
};

bool WantsCompaction(uint64_t family_bytes, int tombstones) {
  const test::TempDir dir;
  const Tuning tuning{Options()};
  rocksdb::Options options(rocksdb::DBOptions(), tuning.ForFamily(Family::kSide));
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  rocksdb::DB* opened = nullptr;
  CHECK(rocksdb::DB::Open(options, dir.path(), &opened).ok());
  SizedDb db(opened, family_bytes);
  FitToSize(db, db.DefaultColumnFamily());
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
}

}  // namespace
}  // namespace underway::store
