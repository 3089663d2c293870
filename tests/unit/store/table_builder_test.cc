// The store writes these tables itself, so RocksDB must read them as it does its own.
#include <fstream>
#include <random>

#include "store/documents/document_scan.h"
#include "store/rocks.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using Model = std::map<std::string, std::string>;

uint64_t ReadsOfThisThread() {
  std::ifstream counts("/proc/thread-self/io");
  uint64_t count = 0;
  for (std::string name; counts >> name >> count && name != "syscr:";) continue;
  return count;
}

class TableBuilderTest : public StoreTest, public testing::WithParamInterface<Family> {
 protected:
  void Ingest(const Model& model) {
    Create();
    Fill(0, 1);
    const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
    store().Run([&](Step& step) {
      prefix_ = step.BeginIndex(id(), index);
      step.BeginCopy(id(), kFormat2);
      for (const Target& target : step.layout(id()).next->targets) {
        if (target.prefix.family == GetParam()) prefix_ = target.prefix;
      }
    });
    TableWriter table(store(), prefix_);
    for (const auto& [key, value] : model) table.Add(key, value);
    table.Finish();
    store().Ingest({&table, 1});
    store().Run([](Step&) {});  // Shows what was ingested.
  }

  Cursor Scan(const Snapshot& snapshot, const KeyRange& range, Direction direction) const {
    return {snapshot, prefix_.family, PrefixBytes(prefix_), range, direction, Access::kCached};
  }

  // Walks it all, gets every key, and seeks both ways from it and from just past it.
  void Expect(const Model& model) {
    const auto snapshot = db_->Current();
    Model found;
    for (Cursor all = Scan(*snapshot, {}, Direction::kForward); all.Valid(); all.Next()) {
      found.emplace(all.key(), all.value());
    }
    ASSERT_TRUE(found == model);
    for (auto entry = model.begin(); entry != model.end(); ++entry) {
      const std::string& key = entry->first;
      Record record;
      ASSERT_TRUE(snapshot->Get(prefix_, key, record) && record.bytes() == entry->second);
      const Cursor at = Scan(*snapshot, {key, ""}, Direction::kForward);
      ASSERT_TRUE(at.Valid() && at.key() == key);
      const Cursor before = Scan(*snapshot, {"", key + '\0'}, Direction::kBackward);
      ASSERT_TRUE(before.Valid() && before.key() == key);
      const Cursor past = Scan(*snapshot, {key + '\0', ""}, Direction::kForward);
      ASSERT_EQ(past.Valid(), std::next(entry) != model.end());
      ASSERT_TRUE(!past.Valid() || past.key() == std::next(entry)->first);
    }
  }

  void ExpectOwnReaderAgrees(const Model& model) {
    const DocumentSource source(store(), prefix_, column::Paths::Whole());
    Model found;
    for (DocumentScan scan(source, {}); scan.Valid(); scan.Next()) {
      found.emplace('\3' + std::string(scan.key()), scan.document().bytes());
    }
    ASSERT_TRUE(found == model);
  }

  // Columns are made of a table of documents, so there the value must be one.
  static std::string Value(const std::string& bytes) {
    if (GetParam() != Family::kClustered) return bytes;
    return bson::Builder()
        .Add("size", static_cast<int>(bytes.size()))
        .Add("bytes", bson::Binary{bytes})
        .FinishBytes();
  }

  void Check(const Model& model) {
    Ingest(model);
    Expect(model);
    ExpectOwnReaderAgrees(model);
    Reopen();
    Expect(model);
  }

  Prefix prefix_;
};

TEST_P(TableBuilderTest, HoldsOneEntry) { Check({{"\3", Value("")}}); }

// Many keys begin others, and the index has several partitions.
TEST_P(TableBuilderTest, HoldsKeysThatAreAlike) {
  std::mt19937 random(1);
  Model model;
  while (model.size() < 6'000) {
    std::string key(1 + random() % 12, '\3');
    for (size_t i = 1; i < key.size(); ++i) key[i] = "\0\1\xff"[random() % 3];
    model[key] =
        Value(random() % 2 == 0 ? RandomBytes(random() % 2'000) : std::string(random() % 9, 'v'));
  }
  Check(model);
}

TEST_P(TableBuilderTest, HoldsKeysLargerThanABlock) {
  Model model;
  for (size_t i = 0; i < 60; ++i) {
    model['\3' + std::string(i * 1'500, 'k') + RandomBytes(i % 3 * 40'000)] = Value(RandomBytes(i));
  }
  Check(model);
}

// With a block for each, the table's index would hold every key twice more.
TEST_P(TableBuilderTest, StoresALongPrefixOnceForManyKeys) {
  const std::string prefix = '\3' + RandomBytes(100'000);
  Model model;
  for (int i = 0; i < 200; ++i) model[prefix + fmt::format("{:03}.", i)] = Value("");
  Check(model);
  EXPECT_TRUE(GetParam() != Family::kIndexes || DiskBytes() < 50 * prefix.size());
}

TEST_P(TableBuilderTest, ItsFilterTurnsAwayAbsentKeysIfItsFamilyHasPointReads) {
  constexpr int kKeys = 10'000;
  Model model;
  for (int i = 0; i < kKeys; ++i) model['\3' + IntKey(2 * i)] = Value("v");
  Check(model);
  Reopen();  // No block is cached, and these reads cache none.
  const uint64_t before = ReadsOfThisThread();
  Record record;
  for (int i = 0; i < kKeys; ++i) {
    ASSERT_FALSE(db_->Current()->Get(prefix_, '\3' + IntKey(2 * i + 1), record));
  }
  const uint64_t reads = ReadsOfThisThread() - before;
  EXPECT_EQ(reads < kKeys * 2 / 100, GetParam() != Family::kIndexes) << reads;
}

INSTANTIATE_TEST_SUITE_P(Families, TableBuilderTest,
                         testing::Values(Family::kIndexes, Family::kIds, Family::kClustered));

// Its index and its properties stay in memory.
TEST_F(StoreTest, ATableHoldsALongKeyOnlyInItsData) {
  Create();
  Fill(0, 1);
  const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
  Prefix target;
  store().Run([&](Step& step) { target = step.BeginIndex(id(), index); });
  const std::string key = static_cast<char>(Section::kData) + RandomBytes(1 << 20);
  TableWriter table(store(), target);
  table.Add(key, "\1");
  table.Finish();
  EXPECT_LT(table.file_bytes(), key.size() * 3 / 2);

  store().Ingest({&table, 1});
  store().Run([](Step&) {});
  const auto snapshot = db_->Current();
  const Cursor found = snapshot->Scan(target, {key, ""});
  ASSERT_TRUE(found.Valid());
  EXPECT_TRUE(found.key() == key);
  EXPECT_FALSE(snapshot->Scan(target, {key + '\0', ""}).Valid());
}

}  // namespace
}  // namespace underway::store
