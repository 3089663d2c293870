#include "store/small_tables.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/coding.h"
#include "support/temp_dir.h"

namespace underway::store {
namespace {

TEST(SmallTablesTest, MergesSmallTablesAndLeavesALargeOneAlone) {
  const test::TempDir dir;
  rocksdb::Options options;
  options.create_if_missing = options.disable_auto_compactions = true;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, dir.path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  const auto newest_first = [&] {
    rocksdb::ColumnFamilyMetaData family;
    db->GetColumnFamilyMetaData(&family);
    return family.levels[0].files;
  };

  SmallTables small;
  small.Stop();  // So that it works on this thread.
  const auto flush = [&](const std::string& key, const std::string& value) {
    ASSERT_TRUE(db->Put({}, key, value).ok() && db->Flush({}).ok());
    const rocksdb::SstFileMetaData table = newest_first().front();
    small.OnFlushed(*db, db->DefaultColumnFamily(), table.name, table.size);
  };
  flush("large", RandomBytes(3 << 20));
  const std::string large = newest_first().front().name;
  for (int i = 0; i < 20; ++i) {
    flush("small", std::to_string(i));
    EXPECT_LE(newest_first().size(), 3);
  }
  EXPECT_EQ(newest_first().back().name, large);
  std::string value;
  EXPECT_TRUE(db->Get({}, "small", &value).ok());
  EXPECT_EQ(value, "19");
}

}  // namespace
}  // namespace underway::store
