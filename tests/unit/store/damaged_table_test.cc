// RocksDB 7.8 can end a scan in silence when it fails to step into a level's next table.
#include <fstream>
#include <set>

#include "store/rocks.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

constexpr int kTables = 3;
constexpr int kEntriesPerTable = 100;

class DamagedTableTest : public StoreTest {
 protected:
  // An index of several tables, side by side in one level. Each has one block.
  void IngestTables() {
    Create();
    Fill(0, 1);
    const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
    store().Run([&](Step& step) { prefix_ = step.BeginIndex(id(), index); });
    for (int number = 0; number < kTables; ++number) {
      TableWriter table(store(), prefix_);
      for (int i = 0; i < kEntriesPerTable; ++i) table.Add(fmt::format("\3{}{:03}", number, i), "");
      table.Finish();
      store().Ingest({&table, 1});
    }
  }

  // The tables are numbered in the order of their making, and nothing was flushed after them.
  void DamageMiddleTable() {
    db_.reset();
    std::set<fs::path> tables;
    for (const auto& file : fs::recursive_directory_iterator(path())) {
      if (file.path().extension() == ".sst") tables.insert(file.path());
    }
    std::fstream(*std::prev(tables.end(), 2)).seekp(20) << "damage";
    db_.emplace(Options{.directory = path(), .on_fault = [](const Error&) {}}, 1);
  }

  std::optional<Code> Scan(Direction direction, Access access) {
    return CodeOf([&] {
      const auto snapshot = db_->Current();
      Cursor cursor(*snapshot, prefix_.family, PrefixBytes(prefix_), {}, direction, access);
      while (cursor.Valid()) cursor.Next();
    });
  }

  Prefix prefix_;
};

TEST_F(DamagedTableTest, AScanThatStepsIntoItFails) {
  IngestTables();
  DamageMiddleTable();
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    for (const Access access : {Access::kCached, Access::kBulk}) {
      EXPECT_EQ(Scan(direction, access), Code::kDataCorruptionDetected);
    }
  }
}

}  // namespace
}  // namespace underway::store
