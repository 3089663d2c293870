// Prepared lookups and the heads of groups give what a walk through the index does, at every
// snapshot.
#include "query/index_lookup.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "bson/builder.h"
#include "store/indexes/group_heads.h"
#include "support/literals.h"
#include "unit/query/fixture.h"

namespace underway::query {
namespace {

using test::Doc;

// In the order of the index, which has the sort's fields after the filter's.
std::vector<std::string> Walk(const store::CollectionView& collection, const Query& query,
                              store::Direction direction) {
  std::vector<std::string> found;
  store::Record record;
  int64_t skipped = 0;
  for (auto entry = collection.ScanIndex(collection.ReadyIndexes()[0], {}, direction);
       entry.Valid() && (query.limit == 0 || std::ssize(found) < query.limit); entry.Next()) {
    EXPECT_TRUE(collection.Fetch(entry.doc_key(), record));
    if (query.filter->Matches(record.document()) && skipped++ >= query.skip) {
      found.emplace_back(record.bytes());
    }
  }
  return found;
}

class IndexLookupTest : public testing::Test {
 protected:
  static constexpr const char* kValues[] = {"1", "1.0", "300", "'x'", "''", "true"};

  IndexLookupTest() {
    data_.Put({Doc("{'_id': -1}")});
    data_.AddIndex(R"({"key": {"a": -1, "b": 1, "c": 1}})");
  }

  void Write(std::mt19937& random, unsigned delete_percent) {
    const auto id = bson::OwnedValue::Int32(static_cast<int32_t>(random() % 150));
    if (random() % 100 >= delete_percent) {
      data_.Put({Doc(fmt::format("{{'_id': {}, 'a': {}, 'b': {}, 'c': {}}}", id.value().AsInt32(),
                                 random() % 20 == 0 ? "{'$maxKey': 1}" : kValues[random() % 6],
                                 random() % 2, random() % 50))});
    } else if (data_.model().contains(bson::Key(id))) {
      data_.Delete(id);
    }
  }

  static void Check(std::mt19937& random, const std::shared_ptr<const store::Snapshot>& snapshot) {
    const bool both = random() % 2 == 0;
    const int order = random() % 2 == 0 ? 1 : -1;
    const bson::Document spec =
        Doc(fmt::format("{{{}'a': {}}}", both ? "'b': 1, " : "", kValues[random() % 6]));
    const bson::Document sort = Doc(fmt::format("{{'b': {0}, 'c': {0}}}", order));
    const filter::Filter filter = filter::Filter::Parse(spec);
    const Query query{.filter = &filter,
                      .sort = sort,
                      .skip = random() % 8 == 0 ? 2 : 0,
                      .limit = std::array{0, 1, 3, 3, 3, 10, 32, 33}[random() % 8]};
    const store::CollectionView& collection = *snapshot->Find(kNs);
    const std::vector<std::string> expected = Walk(
        collection, query, order > 0 ? store::Direction::kForward : store::Direction::kBackward);
    auto taken = snapshot;
    for (const auto& plan :
         {OpenIndexLookup(taken, collection, query), Open(snapshot, kNs, query)}) {
      ASSERT_NE(plan, nullptr);
      std::vector<std::string> found;
      for (const bson::Document& each : ReadAll(*plan)) found.emplace_back(each.bytes());
      ASSERT_EQ(found, expected) << bson::ToJson(spec.view());
    }
  }

  bool IsPrepared(const std::string& json) {
    const bson::Document spec = Doc(json);
    const filter::Filter filter = filter::Filter::Parse(spec);
    auto snapshot = data_.Current();
    return OpenIndexLookup(snapshot, *snapshot->Find(kNs), {.filter = &filter}) != nullptr;
  }

  TestCollection data_;
};

TEST_F(IndexLookupTest, AgreesAtOldAndNewSnapshotsAsGroupsGrowAndShrink) {
  std::mt19937 random(1);
  auto old = data_.Current();
  for (int step = 0; step < 2000 && !HasFailure(); ++step) {
    Write(random, step / 400 % 2 == 0 ? 5 : 90);
    if (random() % 20 == 0) old = data_.Current();
    for (int i = 0; i < 3; ++i) Check(random, i == 1 ? old : data_.Current());
  }
}

TEST_F(IndexLookupTest, AgreesWhileAnotherThreadWrites) {
  const auto read = [this](const std::stop_token& stop, unsigned seed) {
    for (std::mt19937 random(seed); !stop.stop_requested() && !HasFailure();) {
      Check(random, data_.Current());
    }
  };
  const std::jthread one(read, 2);
  const std::jthread other(read, 3);
  std::mt19937 random(4);
  for (int step = 0; step < 5000; ++step) Write(random, 20);
}

TEST_F(IndexLookupTest, AShapeIsPlannedAgainWhenItsIndexesChange) {
  EXPECT_TRUE(IsPrepared("{'a': 1}"));
  EXPECT_FALSE(IsPrepared("{'a': null}"));
  EXPECT_FALSE(IsPrepared("{'a': 1, 'c': 1}"));
  EXPECT_FALSE(IsPrepared("{'$and': [{'a': 1}, {'a': 1}]}"));
  EXPECT_FALSE(IsPrepared("{'d': 1}"));
  data_.AddIndex(R"({"key": {"d": 1}})");
  EXPECT_TRUE(IsPrepared("{'d': 1}"));
  data_.AddIndex(R"({"key": {"e": 1}, "partialFilterExpression": {"e": {"$gt": 5}}})");
  EXPECT_FALSE(IsPrepared("{'e': 9}"));
  data_.Put({Doc("{'_id': 1, 'a': 1, 'b': [1, 2]}")});
  EXPECT_FALSE(IsPrepared("{'a': 1}"));
}

TEST(GroupHeadsTest, AHeadFollowsWritesAndIsForgottenOnceItHasMissedAny) {
  store::GroupHeads heads(1 << 20);
  const std::string field = bson::Key(test::Val("7"));
  const std::string key = std::string(4, '\1') + static_cast<char>(store::Section::kData) + field;
  const store::GroupHeads::Group group{key, 1, true};
  store::Head head;
  engine::Epoch now = 0;
  const auto offer_empty = [&] {
    head.Start(now, 5);
    head.MarkWhole();
    heads.Offer(group, now, head);
    heads.EndStep(++now);
  };
  offer_empty();
  EXPECT_FALSE(heads.Get(group, now, head));
  offer_empty();
  heads.Write(key + field, "value", ++now);
  EXPECT_FALSE(heads.Get(group, now - 1, head));
  ASSERT_TRUE(heads.Get(group, now, head));
  EXPECT_EQ(head.count(), 1);

  while (now < 10'000) heads.EndStep(++now);
  heads.Write(key + field, std::nullopt, ++now);
  offer_empty();
  EXPECT_FALSE(heads.Get(group, now, head));
}

}  // namespace
}  // namespace underway::query
