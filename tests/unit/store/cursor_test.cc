#include <random>
#include <set>

#include "base/operation.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<int> Ids(Cursor& cursor) {
  std::vector<int> ids;
  for (; cursor.Valid(); cursor.Next()) ids.push_back(cursor.document()["_id"].AsInt32());
  return ids;
}

class CursorTest : public StoreTest, public testing::WithParamInterface<bool> {
 protected:
  CursorTest() {
    for (const char* ns : {"db.before", kNs.c_str(), "db.after"}) {
      db_->Change(catalog::CreateCollection{ns});
      db_->Put(ns, R"({"_id": 0})");
    }
    Fill(1, 5);
    if (GetParam()) store().Barrier();
  }
};

INSTANTIATE_TEST_SUITE_P(Flushed, CursorTest, testing::Bool());

TEST_P(CursorTest, JumpsOverDeletedKeysAndMissesNoneThatComeBack) {
  constexpr int kIds = 3000;
  std::mt19937 random(GetParam() ? 1 : 2);
  std::set<int> live = {0, 1, 2, 3, 4, 5};
  const auto remove = [&](int first, int end) {
    for (auto id = live.lower_bound(first); id != live.end() && *id < end; id = live.erase(id)) {
      db_->Delete(kNs, std::to_string(*id));
    }
  };
  std::vector<std::pair<std::shared_ptr<const Snapshot>, std::set<int>>> states;
  for (int round = 0; round < 300; ++round) {
    const int first = static_cast<int>(random() % kIds);
    const int count = round % 20 == 0 ? 500 : 1;
    Fill(first, count);
    for (int id = first; id < first + count; ++id) live.insert(id);
    const int from = static_cast<int>(random() % kIds);
    if (round % 3 == 0) remove(from, from + 900);
    if (round == 150 && GetParam()) store().Barrier();
    states.emplace_back(db_->Current(), live);
    for (int read = 0; read < 4; ++read) {  // Old snapshots too both report gaps and meet them.
      const auto& [snapshot, ids] = states[round - random() % std::min(round + 1, 6)];
      const int low = random() % 2 == 0 ? 0 : static_cast<int>(random() % kIds);
      const int high = random() % 2 == 0 ? 2 * kIds : low + static_cast<int>(random() % kIds);
      const bool forward = random() % 2 == 0;
      Cursor cursor = snapshot->Find(kNs)->ScanDocuments(
          {IntKey(low), IntKey(high)}, forward ? Direction::kForward : Direction::kBackward);
      std::vector<int> expected(ids.lower_bound(low), ids.lower_bound(high));
      if (!forward) std::ranges::reverse(expected);
      ASSERT_EQ(Ids(cursor), expected) << round;
    }
  }
  remove(0, 2 * kIds);
  EXPECT_FALSE(collection().ScanDocuments().Valid());
  Operation brief;  // It may not step over so many.
  brief.SetInline(true);
  const Operation::Scope scope(brief);
  EXPECT_FALSE(collection().ScanDocuments().Valid());
}

TEST_P(CursorTest, StaysWithinItsRangeInBothDirections) {
  const CollectionView& c = collection();
  Cursor forward = c.ScanDocuments();
  EXPECT_THAT(Ids(forward), ElementsAre(0, 1, 2, 3, 4, 5));
  forward.Reset({IntKey(2), IntKey(4)});
  EXPECT_THAT(Ids(forward), ElementsAre(2, 3));
  forward.Reset({IntKey(4), IntKey(2)});
  EXPECT_THAT(Ids(forward), IsEmpty());
  forward.Reset({IntKey(3), ""});
  EXPECT_THAT(Ids(forward), ElementsAre(3, 4, 5));

  Cursor backward = c.ScanDocuments({IntKey(2), IntKey(4)}, Direction::kBackward);
  EXPECT_THAT(Ids(backward), ElementsAre(3, 2));
  backward.Reset({});
  EXPECT_THAT(Ids(backward), ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_P(CursorTest, SeeksWithinItsRange) {
  const CollectionView& c = collection();
  const KeyRange range{IntKey(1), IntKey(5)};
  Cursor forward = c.ScanDocuments(range);
  Cursor backward = c.ScanDocuments(range, Direction::kBackward);
  const auto after_seek = [](Cursor& cursor, int key) {
    cursor.Seek(IntKey(key));
    return Ids(cursor);
  };
  EXPECT_THAT(after_seek(forward, 3), ElementsAre(3, 4));
  EXPECT_THAT(after_seek(forward, -7), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(after_seek(forward, 5), IsEmpty());
  EXPECT_THAT(after_seek(backward, 3), ElementsAre(2, 1));
  EXPECT_THAT(after_seek(backward, 99), ElementsAre(4, 3, 2, 1));
  EXPECT_THAT(after_seek(backward, 1), IsEmpty());
}

TEST_P(CursorTest, ResumesAfterParkingOnItsOwnSnapshot) {
  const CollectionView& c = collection();
  Cursor forward = c.ScanDocuments({IntKey(2), ""});
  Cursor backward = c.ScanDocuments({"", IntKey(4)}, Direction::kBackward);
  for (Cursor* cursor : {&forward, &backward, &forward}) cursor->Park();
  db_->Delete(kNs, "2");
  db_->Delete(kNs, "3");
  Fill(6, 2);
  store().Barrier();
  forward.Next();
  backward.Next();
  EXPECT_THAT(Ids(forward), ElementsAre(3, 4, 5));
  EXPECT_THAT(Ids(backward), ElementsAre(2, 1, 0));
}

TEST_F(StoreTest, Format2ClustersMissingAndArrayValues) {
  Create({2, "owner.firm"});
  db_->Put(kNs, R"({"_id": 1, "owner": {"firm": 7}})");
  db_->Put(kNs, R"({"_id": 2, "owner": 3})");
  db_->Put(kNs, R"({"_id": 3, "owner": {"firm": 7.0}})");
  db_->Put(kNs, R"({"_id": 4, "owner": {"firm": null}})");
  EXPECT_FALSE(collection().cluster_multikey());
  db_->Put(kNs, R"({"_id": 5, "owner": [{"firm": 7}]})");
  db_->Put(kNs, R"({"_id": 6, "owner": {"firm": [7]}})");
  Reopen();

  const CollectionView& c = collection();
  EXPECT_TRUE(c.cluster_multikey());
  const auto under = [&](std::string_view cluster) {
    Cursor cursor = c.ScanDocuments(KeyRange::Within(cluster));
    return Ids(cursor);
  };
  EXPECT_THAT(under(IntKey(7)), ElementsAre(1, 3));
  EXPECT_THAT(under(bson::Key(bson::Value::Null())), ElementsAre(2, 4));
  EXPECT_THAT(under(ArrayClusterKey()), ElementsAre(5, 6));
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_F(StoreTest, SplitPointsGivePiecesOfLikeSize) {
  Create();
  EXPECT_THAT(collection().SplitPoints({}, 8), IsEmpty());
  Fill(0, 4000, 1000);
  Fill(1'000'000'000, 4000, 1000);
  store().Barrier();

  const CollectionView& c = collection();
  std::vector<std::string> points = c.SplitPoints({}, 8);
  EXPECT_THAT(points.size(), testing::AllOf(testing::Ge(6), testing::Le(10)));
  points.insert(points.begin(), "");
  for (size_t i = 1; i < points.size(); ++i) {
    Cursor piece = c.ScanDocuments({points[i - 1], points[i]});
    EXPECT_THAT(Ids(piece).size(), testing::AllOf(testing::Gt(600), testing::Lt(1400)));
  }
}

TEST_F(StoreTest, SplitPointsAlsoCutALongRunOfTombstones) {
  Create();
  Fill(0, 4000, 1000);
  for (int id = 0; id < 3900; ++id) db_->Delete(kNs, std::to_string(id));
  const std::vector<std::string> points = collection().SplitPoints({}, 8);
  EXPECT_TRUE(std::ranges::is_sorted(points));
  ASSERT_GE(points.size(), 2);
  EXPECT_LT(points.front(), collection().ScanDocuments().key());
}

}  // namespace
}  // namespace underway::store
