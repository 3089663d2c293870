// Dense blocks and deep levels wait for set version 9, and all that reads a store knows them.
#include <rocksdb/db.h>

#include <fstream>

#include "base/set_version.h"
#include "engine/levels.h"
#include "engine/table_reads.h"
#include "fixture.h"
#include "store/files/check.h"
#include "store/files/damaged_store.h"
#include "store/files/directory.h"
#include "store/tuning.h"

namespace underway::store {
namespace {

class TableVersionTest : public StoreTest {
 protected:
  static constexpr int kBatch = 2000;

  TableVersionTest() {
    Open(kSetVersion8);
    Create();
  }

  void Open(int set_version) {
    held_.reset();
    db_.emplace(Options{.directory = own_, .cache_bytes = 16 << 20, .set_version = set_version}, 1);
  }

  // Returns the bytes of all tables.
  uint64_t AddTable() {
    std::vector<bson::Document> documents;
    for (int i = 0; i < kBatch; ++i) {
      const int id = static_cast<int>(written_.size());
      documents.push_back(
          bson::Builder().Add("_id", id).Add("note", Hex(RandomBytes(100))).Finish());
      written_.emplace_back(documents.back().bytes());
    }
    db_->Put(kNs, documents);
    store().Barrier();
    return store().statistics().table_bytes;
  }

  void ExpectAllRead() {
    EXPECT_TRUE(db_->Documents(kNs) == Sorted(written_));
    Record record;
    for (int id = 0; id < std::ssize(written_); id += 7) {
      ASSERT_TRUE(collection().FindById(IntKey(id), record));
      ASSERT_EQ(record.bytes(), written_[id]);
    }
  }
  static std::vector<std::string> Sorted(std::vector<std::string> all) {
    std::ranges::sort(all);
    return all;
  }

  std::filesystem::path Copy() {
    const std::filesystem::path copy = dir_.path() / ("copy" + std::to_string(++copies_));
    store().Checkpoint(copy);
    store().MarkCheckpoint(copy, kSetVersion8);
    return copy;
  }

  // The tables of documents beneath level 0, with their levels. None if so few levels do not open.
  std::optional<std::map<std::string, int>> DeepTables(int levels, bool compact = false) {
    held_.reset();
    db_.reset();
    const Tuning tuning({.directory = own_, .cache_bytes = 16 << 20});
    std::vector<rocksdb::ColumnFamilyDescriptor> families;
    for (int i = 0; i < kFamilyCount; ++i) {
      families.emplace_back(FamilyName(Family(i)), tuning.ForFamily(Family(i)));
      if (HoldsDocuments(Family(i))) families.back().options.num_levels = levels;
    }
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* db = nullptr;
    const std::string path = GenerationPath(own_, 1);
    if (!rocksdb::DB::Open(tuning.ForDatabase(), path, families, &handles, &db).ok()) return {};
    auto* documents = handles[static_cast<size_t>(Family::kDocuments)];
    rocksdb::CompactRangeOptions settled;
    settled.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    for (int pass = 0; compact && pass < 2; ++pass)
      EXPECT_TRUE(db->CompactRange(settled, documents, nullptr, nullptr).ok());
    rocksdb::ColumnFamilyMetaData listed;
    db->GetColumnFamilyMetaData(documents, &listed);
    std::map<std::string, int> tables;
    for (const rocksdb::LevelMetaData& level : std::span(listed.levels).subspan(1)) {
      for (const auto& table : level.files) tables[table.name] = level.level;
    }
    for (rocksdb::ColumnFamilyHandle* handle : handles) delete handle;
    delete db;
    return tables;
  }

  const std::filesystem::path own_ = dir_.path() / "own";
  std::vector<std::string> written_;
  int copies_ = 0;
};

TEST_F(TableVersionTest, BlocksAreDenseFromSetVersion9AndCopiesThenSaySo) {
  const uint64_t by_lz4 = AddTable();
  EXPECT_GT(by_lz4, kBatch * 200);
  EXPECT_EQ(ReadCopySetVersion(engine::LocalEnv(), Copy()), kSetVersion8);

  store().FollowSetVersion(kSetVersion9);
  EXPECT_LT(AddTable(), by_lz4 * 5 / 3);
  const std::filesystem::path copy = Copy();
  EXPECT_EQ(ReadCopySetVersion(engine::LocalEnv(), copy), kSetVersion9);

  // A start does not know the set's version at once.
  Open(kSetVersion8);
  EXPECT_EQ(store().LeastSetVersion(), kSetVersion9);
  ExpectAllRead();
  std::vector<std::string> salvaged;
  DamagedStore(copy).ReadDocuments(id(),
                                   [&](bson::View one) { salvaged.emplace_back(one.bytes()); });
  EXPECT_TRUE(Sorted(salvaged) == Sorted(written_));
}

TEST_F(TableVersionTest, TheOldestTablesMoveToTheNewLastLevelUnwritten) {
  AddTable();
  std::map<std::string, int> tables = DeepTables(engine::kFewLevels, /*compact=*/true).value();
  ASSERT_THAT(tables, testing::ElementsAre(testing::Pair(testing::_, engine::kFewLevels - 1)));
  Open(kSetVersion8);
  EXPECT_EQ(DeepTables(engine::kFewLevels), tables);

  Open(kSetVersion9);
  db_->Put(kNs, {bson::Document(written_.front())});  // So its first key is in two levels.
  AddTable();
  Open(kSetVersion9);
  ExpectAllRead();
  const std::filesystem::path copy = Copy();
  CheckCheckpoint(copy);
  tables.begin()->second = engine::kManyLevels - 1;
  EXPECT_EQ(DeepTables(engine::kManyLevels), tables);
  EXPECT_EQ(DeepTables(engine::kFewLevels), std::nullopt);

  std::ofstream(GenerationPath(own_, 1) / "VERSION") << "damaged";
  Open(kSetVersion8);
  ExpectAllRead();
  EXPECT_EQ(ReadCopySetVersion(engine::LocalEnv(), Copy()), kSetVersion9);
  store().Install(copy);
  ExpectAllRead();
}

}  // namespace
}  // namespace underway::store
