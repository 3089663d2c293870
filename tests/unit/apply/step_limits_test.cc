// Entries that no leader admits today, and steps that do not fit on the disk.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

#include "bson/builder.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "runtime/disk_ledger.h"
#include "store/indexes/entry_tally.h"
#include "store/indexes/leftovers.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::apply {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string kNs = "db.c";
constexpr uint64_t kMiB = 1 << 20;

std::string Repeated(std::string_view piece, int times) {
  std::string text;
  for (int i = 0; i < times; ++i) text += piece;
  return text;
}

// Under the index "wide", its entries take about `tags` times `title_bytes`.
bson::Document Tagged(int id, int tags, size_t title_bytes, std::string_view name = "Ann") {
  bson::Builder document;
  document.Add("_id", id).Add("name", name).Add("title", std::string(title_bytes, 'x'));
  document.OpenArray("tags");
  for (int i = 0; i < tags; ++i) document.Push(i);
  return document.Close().Finish();
}

class StepLimitsTest : public testing::TestWithParam<catalog::Format> {
 protected:
  StepLimitsTest() { Define(); }

  void Define() {
    db_->Change(catalog::CreateCollection{kNs, GetParam()});
    db_->CommitIndex(kNs, test::Spec("title", R"({"title": 1})"));
    db_->CommitIndex(kNs, test::Spec("wide", R"({"tags": 1, "title": 1})"));
    catalog::IndexSpec collated = test::Spec("name", R"({"name": 1})");
    collated.collator = collation::Parse(bson::FromJson(R"({"locale": "en"})"));
    db_->CommitIndex(kNs, collated);
  }

  catalog::CollectionId id() const { return db_->Current()->Find(kNs)->definition().id; }

  effect::Writes Inserts(const std::vector<bson::Document>& documents) const {
    effect::Writes writes{.collection = id()};
    for (const bson::Document& document : documents)
      writes.writes.push_back({.document = document});
    return writes;
  }

  std::vector<std::string> InPieces(const std::vector<bson::Document>& documents) const {
    std::vector<std::string> entries;
    for (const bson::Document& document : documents) {
      const std::string part = effect::Encode({.body = Inserts({document})});
      entries.push_back(effect::Encode({.body = effect::Piece{id(), entries.size(), 0, part}}));
    }
    entries.push_back(
        effect::Encode({.body = effect::Writes{.collection = id(), .pieces = documents.size()}}));
    return entries;
  }

  // Returns how many it applied. No step may take more than `room`.
  size_t Apply(std::span<const std::string> payloads, uint64_t room = UINT64_MAX) {
    std::vector<Committed> entries;
    for (Position position = db_->Current()->position(); const std::string& payload : payloads) {
      entries.push_back({.position = ++position, .payload = payload});
    }
    return db_->applier().Apply(entries, [&](uint64_t bytes) {
      if (bytes <= room) largest_step_ = std::max(largest_step_, bytes);
      return bytes <= room;
    });
  }

  std::vector<std::string> WholeIndexes() const {
    const auto snapshot = db_->Current();
    const store::CollectionView& collection = *snapshot->Find(kNs);
    std::vector<std::string> names;
    for (const catalog::Index& index : collection.definition().indexes) {
      if (collection.CompleteIndex(index.id) != nullptr) names.push_back(index.spec.name);
    }
    return names;
  }

  test::TempDir dir_;
  std::optional<test::AppliedStore> db_{std::in_place, dir_.path()};
  uint64_t largest_step_ = 0;
};

TEST_P(StepLimitsTest, AStepAsksForItsBytesAndWaitsWithoutThem) {
  std::vector<std::string> entries;
  for (const int tags : {1, 1, 1000, 1}) {
    std::string& entry = entries.emplace_back(
        effect::Encode({.body = Inserts({Tagged(static_cast<int>(entries.size()), tags, 2000)})}));
    effect::AddStamp(entry, {.wall_ms = static_cast<int64_t>(entries.size())}, false);
  }
  EXPECT_EQ(Apply(entries, kMiB), 2);
  EXPECT_EQ(Apply(std::span(entries).subspan(2), kMiB), 0);
  EXPECT_EQ(db_->Documents(kNs).size(), 2);
  EXPECT_EQ(db_->Current()->ReadStamp().wall_ms, 2);
  EXPECT_EQ(Apply(std::span(entries).subspan(2), 3 * kMiB), 2);
  EXPECT_EQ(db_->Documents(kNs).size(), 4);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(StepLimitsTest, AnEntryThatWaitsIsWeighedAgain) {
  const std::string entry = effect::Encode({.body = Inserts({Tagged(1, 1000, 2000)})});
  EXPECT_EQ(Apply({&entry, 1}, kMiB), 0);
  const store::Prefix wide = db_->Current()->Find(kNs)->ReadyIndexes()[1].prefix;
  db_->store().Run([&](store::Step& step) { step.AbandonIndex(wide); });
  const Deadline give_up = Clock::now() + std::chrono::seconds(30);
  while (Apply({&entry, 1}, kMiB) == 0 && Clock::now() < give_up) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(db_->Documents(kNs).size(), 1);
}

TEST_P(StepLimitsTest, ACommitOfPiecesAsksForItsIndexEntriesToo) {
  const std::vector<std::string> entries = InPieces({Tagged(1, 500, 2000), Tagged(2, 500, 2000)});
  for (const bool restarts : {false, true}) {
    EXPECT_EQ(Apply(std::span(entries).subspan(restarts ? 2 : 0), kMiB), restarts ? 0 : 2);
    db_.emplace(dir_.path());
  }
  EXPECT_EQ(Apply(std::span(entries).subspan(2), kMiB), 0);
  EXPECT_EQ(Apply(std::span(entries).subspan(2), 3 * kMiB), 1);
  EXPECT_EQ(db_->Documents(kNs).size(), 2);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(StepLimitsTest, AnEntryWithGigabytesOfEntriesCostsOnlyThatIndex) {
  std::vector<bson::Document> documents;
  documents.reserve(60);
  for (int i = 0; i < 60; ++i) documents.push_back(Tagged(i, 1000, 40'000));
  int told = 0;
  db_->applier().OnCatalogChange([&told](const auto&) { ++told; });
  const std::string entry = effect::Encode({.body = effect::Transaction{{Inserts(documents)}}});
  EXPECT_EQ(Apply({&entry, 1}, 8 * kMiB), 1);
  EXPECT_EQ(told, 1);
  EXPECT_THAT(WholeIndexes(), ElementsAre("title", "name"));
  EXPECT_EQ(db_->Documents(kNs).size(), 60);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(StepLimitsTest, SoDoPiecesWithADocumentPastTheLimit) {
  EXPECT_EQ(Apply(InPieces({Tagged(1, 2, 10), Tagged(2, 1000, 10),
                            Tagged(3, 2, 10, Repeated("\u0f71", 200'000))}),
                  8 * kMiB),
            4);
  EXPECT_THAT(WholeIndexes(), ElementsAre("title", "wide"));
  EXPECT_EQ(db_->Documents(kNs).size(), 3);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

TEST_P(StepLimitsTest, AWithdrawnWriteCostsNoIndex) {
  std::vector<std::string> entries =
      InPieces({Tagged(1, 1000, 10), Tagged(2, 2, 10, Repeated("\u0f71", 200'000))});
  entries.back() =
      effect::Encode({.body = effect::Writes{.collection = id(), .withdrawn = {1}, .pieces = 2}});
  EXPECT_EQ(Apply(entries), 3);
  EXPECT_THAT(WholeIndexes(), ElementsAre("title", "wide", "name"));
  EXPECT_EQ(db_->Documents(kNs).size(), 1);
  EXPECT_THAT(db_->Errors(kNs), IsEmpty());
}

// Each of these strings would keep ICU for many minutes, so the test's time limit caps the work.
TEST_P(StepLimitsTest, NoStepOfARandomCostlyLogPassesTheCap) {
  std::mt19937 random(49);
  const std::vector<std::string> names = {"Ann", "Bob", "été", Repeated("\u0f71", 300'000)};
  for (int round = 0; round < 6; ++round) {
    for (int step = 0; step < 4; ++step) {
      const int tags = random() % 3 == 0 ? 20'000 : 3;
      const size_t title_bytes = random() % 3 == 0 ? 3000 : 10;
      const int document_id = static_cast<int>(random() % 2);
      // The key is repeated in each entry.
      const std::string long_id = fmt::format("{}{}", document_id, std::string(title_bytes, 'k'));
      const bson::Document fields = Tagged(0, tags, title_bytes, names[random() % names.size()]);
      bson::Builder document;
      document.Add("_id", long_id);
      for (const bson::Element& field : fields.view()) {
        if (field.name != "_id") document.Add(field);
      }
      const uint64_t before = db_->store().UpdateLedger().need(runtime::Claim::kFlushes);
      db_->Put(kNs, {document.Finish()});
      const uint64_t after = db_->store().UpdateLedger().need(runtime::Claim::kFlushes);
      EXPECT_LT(after, before + store::kMaxEntryBytes);
    }
    EXPECT_THAT(db_->Errors(kNs), IsEmpty());
    db_->Change(catalog::DropCollection{kNs});
    Define();
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, StepLimitsTest,
                         testing::Values(catalog::Format{}, catalog::Format{2, "firm"}));

}  // namespace
}  // namespace underway::apply
