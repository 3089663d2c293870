#include "store/indexes/leftovers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "bson/builder.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::apply {
namespace {

using testing::IsEmpty;

const std::string kNs = "db.c";
const std::string kLongId(8000, 'x');

bson::Document Tagged(std::string_view id, int tags) {
  bson::Builder document;
  document.Add("_id", id).OpenArray("tags");
  for (int i = 0; i < tags; ++i) document.Push(i);
  return document.Close().Finish();
}

// Begins just after the delete of a document with 72 MB of entries, beside one with three entries.
class LeftoversTest : public testing::TestWithParam<catalog::Format> {
 protected:
  LeftoversTest() {
    db_->Change(catalog::CreateCollection{kNs, GetParam()});
    db_->CommitIndex(kNs, test::Spec("tags", R"({"tags": 1})"));
    db_->Put(kNs, {Tagged("small", 3), Tagged(kLongId, 9000)});
    db_->Delete(kNs, fmt::format("\"{}\"", kLongId));
  }

  static int CountEntries(const store::Snapshot& snapshot,
                          store::Direction direction = store::Direction::kForward) {
    const store::CollectionView& collection = *snapshot.Find(kNs);
    int count = 0;
    for (auto entry = collection.ScanIndex(collection.ReadyIndexes()[0], {}, direction);
         entry.Valid(); entry.Next()) {
      ++count;
    }
    return count;
  }

  void AwaitRemoval() {
    while (!store::LeftoversOf(*db_->Current()).empty())
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  test::TempDir dir_;
  std::optional<test::AppliedStore> db_{std::in_place, dir_.path()};
};

TEST_P(LeftoversTest, AreHiddenUntilRemovedAndThroughARestart) {
  {
    const auto snapshot = db_->Current();
    ASSERT_EQ(store::LeftoversOf(*snapshot).size(), 1);
    EXPECT_EQ(CountEntries(*snapshot), 3);
    EXPECT_EQ(CountEntries(*snapshot, store::Direction::kBackward), 3);
  }
  db_.emplace(dir_.path());
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
  AwaitRemoval();
  EXPECT_EQ(CountEntries(*db_->Current()), 3);
}

TEST_P(LeftoversTest, DoNotHoldUpALaterDocumentWithTheSameId) {
  for (const int tags : {5, 8000, 2}) {
    db_->Put(kNs, {Tagged(kLongId, tags)});
    const auto snapshot = db_->Current();
    if (tags == 5) {
      EXPECT_EQ(store::LeftoversOf(*snapshot).size(), 1);
    }
    EXPECT_EQ(CountEntries(*snapshot), 3 + tags);
    EXPECT_EQ(CountEntries(*snapshot, store::Direction::kBackward), 3 + tags);
  }
  db_->Put(kNs, {Tagged(kLongId, 9000)});
  db_->Delete(kNs, fmt::format("\"{}\"", kLongId));
  db_->Put(kNs, {Tagged(kLongId, 4000)});
  db_.emplace(dir_.path());
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
  AwaitRemoval();
  EXPECT_EQ(CountEntries(*db_->Current()), 4003);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(LeftoversTest, AreAlsoLeftByADeleteInPieces) {
  const bson::Document oversized = Tagged(kLongId, 9000);
  const bson::Document id = bson::Builder().Add("_id", kLongId).Finish();
  AwaitRemoval();
  db_->Put(kNs, {oversized});
  const catalog::CollectionId collection = db_->Current()->Find(kNs)->definition().id;
  const effect::Write removal{effect::Kind::kDelete, id,
                              static_cast<uint32_t>(oversized.bytes().size())};
  const std::string part = effect::Encode({0, effect::Writes{collection, {removal}}});
  const std::string piece = effect::Encode({0, effect::Piece{collection, 0, 0, part}});

  db_->Apply({piece, effect::Encode({0, effect::Writes{collection, {}, {}, {0}, 1}})});
  EXPECT_EQ(CountEntries(*db_->Current()), 9003) << "It was withdrawn.";

  db_->Apply({piece, effect::Encode({0, effect::Writes{collection, {}, {}, {}, 1}})});
  const auto snapshot = db_->Current();
  EXPECT_EQ(store::LeftoversOf(*snapshot).size(), 1);
  EXPECT_EQ(CountEntries(*snapshot), 3);
  EXPECT_EQ(snapshot->Find(kNs)->count(), 1);
  AwaitRemoval();
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Formats, LeftoversTest,
                         testing::Values(catalog::Format{}, catalog::Format{2, "firm"}));

// An array of equal values has one entry in each index, but each takes a pass to find it.
TEST(RepeatsTest, ADeleteLeavesOverTheIndexesThatWouldTakeItTooLong) {
  const test::TempDir dir;
  test::AppliedStore db(dir.path());
  db.Change(catalog::CreateCollection{kNs, {}});
  for (int i = 0; i < 9; ++i) {
    db.CommitIndex(kNs,
                   test::Spec(fmt::format("k{}", i), fmt::format(R"({{"k{}": 1, "a": 1}})", i)));
  }
  bson::Builder document;
  document.Add("_id", 1).OpenArray("a");
  for (int i = 0; i < 1'100'000; ++i) document.Push(true);
  db.Put(kNs, {document.Close().Finish(), Tagged("small", 3)});
  const uint64_t changes = store::LeftoversChanges(*db.Current());
  db.Delete(kNs, "1");
  EXPECT_GT(store::LeftoversChanges(*db.Current()), changes);
  EXPECT_THAT(db.Errors(kNs), IsEmpty());
  while (!store::LeftoversOf(*db.Current()).empty()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_THAT(db.Errors(kNs), IsEmpty());
}

}  // namespace
}  // namespace underway::apply
