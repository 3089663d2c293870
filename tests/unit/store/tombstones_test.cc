// What deleted keys cost readers, counted in the tombstones that they step over.
#include <rocksdb/perf_context.h>

#include <random>

#include "store/upkeep/tidier.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

class TombstonesTest : public StoreTest {
 protected:
  TombstonesTest() {
    Create();
    db_->CommitIndex(kNs, test::Spec("due", R"({"firm": 1, "due": 1})"));
  }

  // Each job moves to a random time from `due` on.
  void Schedule(int firms, int jobs, int due, int spread = 1) {
    std::vector<bson::Document> documents;
    for (int id = 0; id < firms * jobs; ++id) {
      bson::Builder out;
      out.Add("_id", id).Add("firm", id % firms);
      documents.push_back(out.Add("due", due + static_cast<int>(random_() % spread)).Finish());
    }
    db_->Put(kNs, documents);
  }

  // Returns the tombstones that it stepped over.
  uint64_t Count(const CollectionView& view, int firm, int expected,
                 Direction direction = Direction::kForward) const {
    const uint64_t before = rocksdb::get_perf_context()->internal_delete_skipped_count;
    int found = 0;
    for (Cursor cursor = view.ScanIndex(*view.ReadyIndexes().begin(),
                                        KeyRange::Within(IntKey(firm)), direction);
         cursor.Valid(); cursor.Next()) {
      ++found;
    }
    EXPECT_EQ(found, expected);
    return rocksdb::get_perf_context()->internal_delete_skipped_count - before;
  }

  uint64_t Count(int firm, int expected) {
    return Count(*db_->Current()->Find(kNs), firm, expected);
  }

  std::mt19937 random_{1};
};

TEST_F(TombstonesTest, EachOfManyQueuesJumpsOverItsOwnPast) {
  constexpr int kFirms = 200;
  for (int due = 0; due < 100; ++due) Schedule(kFirms, 1, due);
  for (int firm = 0; firm < kFirms; ++firm) EXPECT_GE(Count(firm, 1), 99);
  for (int due = 100; due < 110; ++due) {
    Schedule(kFirms, 1, due);
    for (int firm = 0; firm < kFirms; ++firm) EXPECT_LE(Count(firm, 1), due - 99);
  }
}

TEST_F(TombstonesTest, ARangeIsCompactedOnceReadersHavePaidForThat) {
  constexpr int kJobs = 500;
  for (int round = 0; round < 16; ++round) {
    Schedule(2, kJobs, 0, 1'000'000);
    if (round % 6 == 0) store().Barrier();
  }
  Tidier tidier(store());
  const uint64_t each = Count(0, kJobs);
  ASSERT_GT(each, 10 * kJobs);
  uint64_t paid = each;
  for (; !tidier.Step(); paid += Count(0, kJobs)) ASSERT_LT(paid, 2'000'000);
  EXPECT_GT(paid, 200'000);
  EXPECT_EQ(Count(0, kJobs), 0);
  EXPECT_EQ(Count(*db_->Current()->Find(kNs), 1, kJobs, Direction::kBackward), 0);
  EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());

  // The usual few are never worth it.
  Schedule(2, kJobs, 0, 1'000'000);
  for (paid = 0; paid < 1'000'000; paid += Count(0, kJobs)) ASSERT_FALSE(tidier.Step());
}

TEST_F(TombstonesTest, ACompactionThatIsGivenUpLosesNothing) {
  constexpr int kJobs = 500;
  for (int round = 0; round < 16; ++round) Schedule(1, kJobs, 0, 1'000'000);
  Tidier tidier(store());
  std::stop_source stop;
  stop.request_stop();
  for (uint64_t paid = 0; paid < 1'000'000; paid += Count(0, kJobs)) {
    ASSERT_FALSE(tidier.Step(stop.get_token()));
  }
  EXPECT_EQ(store().DurablePosition(), db_->Current()->position());
  Reopen();
  EXPECT_THAT(db_->Errors(kNs), testing::IsEmpty());
}

}  // namespace
}  // namespace underway::store
