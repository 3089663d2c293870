// The store writes these tables itself, so RocksDB must read them as it does its own.
#include <random>

#include "store/rocks.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using Model = std::map<std::string, std::string>;

class IndexTableTest : public StoreTest {
 protected:
  void Ingest(const Model& model) {
    Create();
    Fill(0, 1);
    const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
    store().Run([&](Step& step) { prefix_ = step.BeginIndex(id(), index); });
    TableWriter table(store(), prefix_);
    for (const auto& [key, value] : model) table.Add(key, value);
    table.Finish();
    store().Ingest({&table, 1});
  }

  Cursor Scan(const Snapshot& snapshot, const KeyRange& range, Direction direction) const {
    return {snapshot, prefix_.family, PrefixBytes(prefix_), range, direction, Access::kCached};
  }

  // Walks it all, and seeks both ways from every key and from just past it.
  void Expect(const Model& model) {
    const auto snapshot = db_->Current();
    Model found;
    for (Cursor all = Scan(*snapshot, {}, Direction::kForward); all.Valid(); all.Next()) {
      found.emplace(all.key(), all.value());
    }
    ASSERT_TRUE(found == model);
    for (auto entry = model.begin(); entry != model.end(); ++entry) {
      const std::string& key = entry->first;
      const Cursor at = Scan(*snapshot, {key, ""}, Direction::kForward);
      ASSERT_TRUE(at.Valid() && at.key() == key);
      const Cursor before = Scan(*snapshot, {"", key + '\0'}, Direction::kBackward);
      ASSERT_TRUE(before.Valid() && before.key() == key);
      const Cursor past = Scan(*snapshot, {key + '\0', ""}, Direction::kForward);
      ASSERT_EQ(past.Valid(), std::next(entry) != model.end());
      ASSERT_TRUE(!past.Valid() || past.key() == std::next(entry)->first);
    }
  }

  void Check(const Model& model) {
    Ingest(model);
    Expect(model);
    Reopen();
    Expect(model);
  }

  Prefix prefix_;
};

TEST_F(IndexTableTest, HoldsOneEntry) { Check({{"\3", ""}}); }

// Many keys begin others, and the index has several partitions.
TEST_F(IndexTableTest, HoldsKeysThatAreAlike) {
  std::mt19937 random(1);
  Model model;
  while (model.size() < 6'000) {
    std::string key(1 + random() % 12, '\3');
    for (size_t i = 1; i < key.size(); ++i) key[i] = "\0\1\xff"[random() % 3];
    model[key] = random() % 2 == 0 ? RandomBytes(random() % 2'000) : std::string(random() % 9, 'v');
  }
  Check(model);
}

TEST_F(IndexTableTest, HoldsKeysLargerThanABlock) {
  Model model;
  for (size_t i = 0; i < 60; ++i) {
    model['\3' + std::string(i * 1'500, 'k') + RandomBytes(i % 3 * 40'000)] = RandomBytes(i);
  }
  Check(model);
}

// With a block for each, the table's index would hold every key twice more.
TEST_F(IndexTableTest, StoresALongPrefixOnceForManyKeys) {
  const std::string prefix = '\3' + RandomBytes(100'000);
  Model model;
  for (int i = 0; i < 200; ++i) model[prefix + fmt::format("{:03}.", i)] = "";
  Check(model);
  EXPECT_LT(DiskBytes(), 50 * prefix.size());
}

}  // namespace
}  // namespace underway::store
