// Scans of a transaction's view, over the documents that it has deleted.
#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <random>
#include <set>

#include "bson/builder.h"
#include "bson/key.h"
#include "store/branch.h"
#include "unit/query/fixture.h"

namespace underway::query {
namespace {

constexpr int kCount = 2000;

bson::Document Numbered(int id) { return bson::Builder().Add("_id", id).Finish(); }
std::string KeyOf(int id) { return bson::Key(Numbered(id)["_id"]); }

class OwnDeletesTest : public testing::Test {
 protected:
  OwnDeletesTest() {
    std::vector<bson::Document> documents;
    documents.reserve(kCount);
    for (int id = 0; id < kCount; ++id) documents.push_back(Numbered(*live_.insert(id).first));
    collection_.Put(documents);
    branch_.emplace(collection_.Current());
  }

  void Toggle(int id) {
    const bson::Document document = Numbered(id);
    const std::string key = KeyOf(id);
    store::Branch::Change change{.id_key = key};
    if (live_.erase(id) != 0) {
      change.before = document;
    } else {
      change.after = document;
      live_.insert(id);
    }
    branch_->Write(branch_->view()->Find(kNs)->definition().id, {&change, 1});
  }

  std::vector<int> Scan(int first, int end, store::Direction direction, size_t most) {
    std::vector<int> ids;
    for (auto cursor =
             branch_->view()->Find(kNs)->ScanDocuments({KeyOf(first), KeyOf(end)}, direction);
         cursor.Valid(); cursor.Next()) {
      ids.push_back(cursor.document()["_id"].AsInt32());
      if (ids.size() == most) break;
    }
    return ids;
  }

  TestCollection collection_;
  std::set<int> live_;
  std::optional<store::Branch> branch_;
};

TEST_F(OwnDeletesTest, TakingFromEitherEndPassesEachDeleteOnlyAFewTimes) {
  const uint64_t before = rocksdb::get_perf_context()->internal_delete_skipped_count;
  for (int i = 0; i < kCount / 2; ++i) {
    Toggle(Scan(0, kCount, store::Direction::kForward, 1).at(0));
    Toggle(Scan(0, kCount, store::Direction::kBackward, 1).at(0));
  }
  EXPECT_TRUE(live_.empty());
  EXPECT_LT(rocksdb::get_perf_context()->internal_delete_skipped_count - before, 20 * kCount);
}

TEST_F(OwnDeletesTest, ADocumentThatComesBackAmongThemIsSeen) {
  std::mt19937 random(1);
  const auto pick = [&] { return static_cast<int>(random() % kCount); };
  for (int round = 0; round < 2000; ++round) {
    const int from = pick();
    for (int id = from; round % 10 == 0 && id < std::min(from + 100, kCount); ++id) {
      if (live_.contains(id)) Toggle(id);
    }
    Toggle(pick());
    const int first = pick();
    const int end = first + pick() / 4;
    std::vector<int> wanted(live_.lower_bound(first), live_.lower_bound(end));
    const bool forward = round % 3 != 0;
    if (!forward) std::ranges::reverse(wanted);
    ASSERT_EQ(Scan(first, end, forward ? store::Direction::kForward : store::Direction::kBackward,
                   SIZE_MAX),
              wanted);
  }
}

}  // namespace
}  // namespace underway::query
