#include "engine/compactor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/convenience.h>
#include <rocksdb/sst_file_writer.h>

#include <random>
#include <thread>

#include "engine/options.h"
#include "engine/partitioner.h"
#include "engine/properties.h"
#include "support/temp_dir.h"

namespace underway::engine {
namespace {

constexpr int kKeys = 12'000;

std::string KeyOf(uint64_t number) { return fmt::format("keys{:08}", number); }

TEST(CompactorTest, KeepsEveryNewestVersionBesideFlushesAndOtherCompactions) {
  const test::TempDir directory;
  rocksdb::Options options(
      DatabaseOptions(*rocksdb::Env::Default(), 1, 2),
      FamilyOptions({.block_bytes = 4096,
                     .point_reads = true,
                     .scattered_updates = true,
                     .own_compactions = true},
                    NewBlockCache(1 << 20), 1 << 20, runtime::MakeScheduler()));
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.target_file_size_base = 128 << 10;
  options.sst_partitioner_factory = std::make_shared<Partitioning>();
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  CompactionLimits limits{.least_table_bytes = options.target_file_size_base};
  Compactor compactor(*db, db->DefaultColumnFamily(), 3, {.limits = [&limits] { return limits; }});

  std::map<std::string, std::string> expected;
  std::mt19937 random(3);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  for (int flush = 1; flush <= 160; ++flush) {
    for (int i = 0; i < (flush <= 16 ? kKeys / 8 : 60); ++i) {
      const std::string key = KeyOf(random() % kKeys);
      if (random() % 8 == 0) {
        expected.erase(key);
        ASSERT_TRUE(db->Delete(unlogged, key).ok());
      } else {
        ASSERT_TRUE(db->Put(unlogged, key, expected[key] = fmt::format("{:150}", flush)).ok());
      }
    }
    ASSERT_TRUE(db->Flush({}).ok());
    if (flush % 40 >= 18 || flush % 40 == 0) compactor.Wake();  // So it also falls behind.
    if (flush % 50 != 0) continue;
    const std::string first = KeyOf(random() % kKeys);
    const rocksdb::Slice bound(first);
    rocksdb::CompactRangeOptions beside;
    beside.exclusive_manual_compaction = false;
    ASSERT_TRUE(db->CompactRange(beside, &bound, &bound).ok());
  }
  while (!compactor.idle() || compactor.debt_bytes() > 0) {
    if (compactor.idle()) compactor.Wake();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  EXPECT_LT(CountTables(*db, db->DefaultColumnFamily(), 0), CompactionLimits::kLevel0Tables);
  for (int number = 0; number < kKeys; ++number) {
    std::string value;
    db->Get({}, KeyOf(number), &value).PermitUncheckedError();
    ASSERT_EQ(value, expected[KeyOf(number)]) << number;
  }
}

TEST(CompactorTest, OnlyTheFirstOfEachLayerOfIngestedTablesLandsInLevel0) {
  const test::TempDir directory;
  rocksdb::Options options(
      DatabaseOptions(*rocksdb::Env::Default(), 1, 2),
      FamilyOptions({.block_bytes = 4096, .own_compactions = true}, NewBlockCache(1 << 20), 1 << 20,
                    runtime::MakeScheduler()));
  options.create_if_missing = true;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  rocksdb::ColumnFamilyHandle* family = db->DefaultColumnFamily();
  Compactor compactor(*db, family, 2,
                      {.limits = [] { return CompactionLimits{.filling = {"keys"}}; }});

  const std::string path = directory.path() / "table";
  for (int layer = 0; layer < 5; ++layer) {
    for (int table = 0; table < 10; ++table) {
      rocksdb::SstFileWriter writer({}, options);
      ASSERT_TRUE(writer.Open(path).ok());
      for (const int key : {100 * table + layer, 100 * table + layer + 50}) {
        ASSERT_TRUE(writer.Put(KeyOf(key), "value").ok());
      }
      ASSERT_TRUE(writer.Finish().ok());
      ASSERT_TRUE(db->IngestExternalFile({path}, {}).ok());
      EXPECT_EQ(CountTables(*db, family, 0), layer > 0 && table == 0 ? 1 : 0);
      EXPECT_TRUE(compactor.MakeWayForIngests());
    }
    EXPECT_EQ(CountTables(*db, family, db->NumberLevels() - 1 - layer), 10);
  }
}

TEST(CompactorTest, APileKeepsItsPlaceAmongTheFlushes) {
  const test::TempDir directory;
  const auto scheduler = runtime::MakeScheduler();
  rocksdb::Options options(
      DatabaseOptions(*rocksdb::Env::Default(), 1, 2),
      FamilyOptions({.block_bytes = 4096, .scattered_updates = true, .own_compactions = true},
                    NewBlockCache(1 << 20), 1 << 20, scheduler));
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> db(opened);
  Compactor compactor(*db, db->DefaultColumnFamily(), 2,
                      {.limits = [] { return CompactionLimits{.least_table_bytes = 4096}; },
                       .scheduler = scheduler.get()});
  rocksdb::WriteOptions unlogged;
  unlogged.disableWAL = true;
  for (int key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(db->Put(unlogged, KeyOf(key), std::string(300, 'v')).ok());
  }
  ASSERT_TRUE(db->CompactRange({}, nullptr, nullptr).ok());

  for (int flush = 1; flush <= 12 + 11 + 2; ++flush) {
    ASSERT_TRUE(db->Put(unlogged, KeyOf(flush), std::string(2000, 'w')).ok());
    for (const int key : {0, kKeys - 1}) {
      ASSERT_TRUE(db->Put(unlogged, KeyOf(key), std::to_string(flush)).ok());
    }
    ASSERT_TRUE(db->Flush({}).ok());
    for (compactor.Wake(); !compactor.idle();) std::this_thread::yield();
    std::string value;
    ASSERT_TRUE(db->Get({}, KeyOf(0), &value).ok());
    ASSERT_EQ(value, std::to_string(flush));
  }
  EXPECT_EQ(CountTables(*db, db->DefaultColumnFamily(), 0), 4);  // Two piles and two flushes.
}

}  // namespace
}  // namespace underway::engine
