#include <numeric>

#include "base/operation.h"
#include "store/layers/layer.h"
#include "store/rocks.h"
#include "store/upkeep/gap_finder.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

// A store for each direction: one that has met the run before jumps over it.
class InlineCursorTest : public StoreTest, public testing::WithParamInterface<Direction> {};

INSTANTIATE_TEST_SUITE_P(Directions, InlineCursorTest,
                         testing::Values(Direction::kForward, Direction::kBackward));

TEST_P(InlineCursorTest, ALongRunOfDeletedKeysIsLeftToAPool) {
  constexpr int kLast = 3000;
  Create();
  Fill(0, kLast + 1);
  for (int id = 1; id < kLast; ++id) db_->Delete(kNs, std::to_string(id));
  const CollectionView& c = collection();
  Operation operation;
  const Operation::Scope scope(operation);

  operation.SetInline(true);
  Cursor stays = c.ScanDocuments({}, GetParam());
  Cursor moves = c.ScanDocuments({}, GetParam());
  EXPECT_THROW(stays.Next(), TooLongForInline);

  operation.SetInline(false);
  moves.Next();
  ASSERT_TRUE(moves.Valid());
  EXPECT_EQ(moves.key(), IntKey(GetParam() == Direction::kForward ? kLast : 0));
}

TEST_P(InlineCursorTest, TheFirstReadAfterMassDeletesIsShortOnceTheFinderHasRun) {
  constexpr int kLast = 9000;
  Create();
  Fill(0, kLast + 1);
  for (int id = 1; id < kLast; ++id) {
    db_->Delete(kNs, std::to_string(id));
    if (id == kLast / 2) GapFinder(store()).Wake();
  }
  GapFinder(store()).Wake();
  Operation operation;
  operation.SetInline(true);
  const Operation::Scope scope(operation);
  Cursor cursor = collection().ScanDocuments({}, GetParam());
  cursor.Next();
  ASSERT_TRUE(cursor.Valid());
  EXPECT_EQ(cursor.key(), IntKey(GetParam() == Direction::kForward ? kLast : 0));
}

TEST_P(InlineCursorTest, JumpsOverALayersDeletesAndMissesNoneOfItsPuts) {
  constexpr int kIds = 5000;
  Create();
  Fill(0, kIds);
  const Prefix prefix = collection().layout().live.documents().prefix;
  const auto adopt = [&](const std::vector<int>& ids, std::optional<std::string_view> value) {
    const auto layer = std::make_shared<Layer>(collection().snapshot(), id());
    const std::string base = PrefixBytes(prefix) + static_cast<char>(Section::kData);
    for (const int each : ids) layer->Set(prefix.family, base, IntKey(each), value, {});
    std::shared_ptr<const Snapshot> before = db_->Current();
    store().Run([&](Step& step) { step.Adopt(layer); });
    return before;
  };
  const auto count = [&](const CollectionView& c, bool brief) {
    Operation operation;
    operation.SetInline(brief);
    const Operation::Scope scope(operation);
    int found = 0;
    for (Cursor cursor = c.ScanDocuments({}, GetParam()); cursor.Valid(); cursor.Next()) ++found;
    return found;
  };
  std::vector<int> all(kIds);
  std::iota(all.begin(), all.end(), 0);
  const auto full = adopt(all, std::nullopt);
  EXPECT_EQ(count(collection(), false), 0);
  EXPECT_EQ(count(collection(), true), 0);
  EXPECT_EQ(count(*full->Find(kNs), false), kIds);
  store().Settle();

  const auto empty = adopt({2000, 2001, 2500}, bson::View().bytes());
  EXPECT_EQ(count(collection(), true), 3);
  EXPECT_EQ(count(*empty->Find(kNs), false), 0);
  EXPECT_EQ(count(collection(), true), 3);
  store().Settle();
  EXPECT_EQ(count(collection(), false), 3);
}

}  // namespace
}  // namespace underway::store
