#include "apply/applier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "apply/pins.h"
#include "base/metrics.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "effect/entry.h"
#include "store/validate.h"
#include "support/applied_store.h"
#include "support/random_log.h"
#include "support/temp_dir.h"

namespace underway::apply {
namespace {

using testing::IsEmpty;

const std::string kNs = "db.invoices";

class ApplierTest : public testing::TestWithParam<catalog::Format> {
 protected:
  ApplierTest() {
    db_.Change(catalog::CreateCollection{kNs, GetParam()});
    log_.emplace(1, db_.Current()->Find(kNs)->definition().id, 500);
  }

  void AddIndexes() {
    db_.CommitIndex(kNs, test::Spec("firm", R"({"firm": 1, "status": -1})"));
    db_.CommitIndex(kNs, test::Spec("tags", R"({"tags": 1})"));
    db_.CommitIndex(kNs, test::Spec("any", R"({"any": 1})"));
  }

  void ExpectModelAtEveryBatchSize() {
    std::vector<std::string> all;
    for (const size_t entries : {1, 1, 2, 5, 30, 3000, 1, 200, 20}) {
      const std::vector<std::string> batch = log_->Next(entries);
      db_.Apply(batch);
      all.insert(all.end(), batch.begin(), batch.end());
      const test::Model model(all);
      ASSERT_EQ(db_.Documents(kNs), model.documents);
      ASSERT_EQ(db_.Sessions(), model.sessions);
      ASSERT_THAT(db_.Errors(kNs), IsEmpty());
    }
  }

  test::TempDir dir_;
  test::AppliedStore db_{dir_.path()};
  std::optional<test::RandomLog> log_;
};

int Steps() {
  const std::string text = metrics::RenderAll();
  const std::string name = "underway_apply_step_seconds_count ";
  return std::stoi(text.substr(text.find(name) + name.size()));
}

TEST_P(ApplierTest, DocumentsThatMayHaveHugeIndexEntriesDoNotShareAStep) {
  AddIndexes();
  const catalog::CollectionId collection = db_.Current()->Find(kNs)->definition().id;
  std::vector<std::string> entries;
  for (int id = 0; id < 10; ++id) {
    const bson::Document document =
        bson::Builder().Add("_id", id).Add("text", std::string(128 << 10, 'x')).Finish();
    entries.push_back(effect::Encode({0, effect::Writes{collection, {{.document = document}}}}));
  }
  const int before = Steps();
  db_.Apply(entries);
  EXPECT_EQ(Steps() - before, 10);
}

TEST_P(ApplierTest, SmallDocumentsThatProveToHaveHugeIndexEntriesDoNotShareAStep) {
  std::string key = R"({"tags": 1)", path = "a", value = '"' + std::string(1200, 'x') + '"';
  for (int depth = 0; depth < 30; ++depth, path += ".a") {
    key += fmt::format(R"(, "{}": 1)", path);
    value = fmt::format(R"({{"a": {}}})", value);
  }
  db_.CommitIndex(kNs, test::Spec("overlapping", key + "}"));
  std::string tags = "0";
  for (int tag = 1; tag < 120; ++tag) tags += fmt::format(", {}", tag);
  const catalog::CollectionId collection = db_.Current()->Find(kNs)->definition().id;
  std::vector<std::string> entries;
  for (int id = 0; id < 9; ++id) {
    const bson::Document document =
        bson::FromJson(fmt::format(R"({{"_id": {}, "a": {}, "tags": [{}]}})", id, value, tags));
    entries.push_back(effect::Encode({0, effect::Writes{collection, {{.document = document}}}}));
    entries.push_back(effect::Encode({.body = effect::Tick()}));
  }
  const Position end = db_.Current()->position() + entries.size();
  const int before = Steps();
  db_.Apply(entries);
  EXPECT_EQ(Steps() - before, 9);
  EXPECT_EQ(db_.Current()->position(), end);
  EXPECT_EQ(db_.Current()->Find(kNs)->count(), 9);
  EXPECT_THAT(db_.Errors(kNs), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Formats, ApplierTest,
                         testing::Values(catalog::Format(), catalog::Format{2, "firm"}));

TEST_P(ApplierTest, MatchesTheModelWithoutIndexes) { ExpectModelAtEveryBatchSize(); }

TEST_P(ApplierTest, MatchesTheModelWithIndexes) {
  AddIndexes();
  ExpectModelAtEveryBatchSize();
}

TEST_P(ApplierTest, ReadersSeeOnlyEntryBoundaries) {
  AddIndexes();
  const Position start = db_.Current()->position();
  const std::vector<std::string> all = log_->Next(4000);
  std::jthread writer([&] {
    for (auto batch = all.begin(); batch != all.end(); batch += 100) {
      db_.Apply({batch, batch + 100});
    }
  });
  for (size_t applied = 0; applied < all.size();) {
    const auto snapshot = db_.Current();
    applied = snapshot->position() - start;
    const store::Validation found = store::Validate(*snapshot->Find(kNs));
    ASSERT_THAT(found.errors, IsEmpty());
    ASSERT_EQ(found.documents, test::Model({all.data(), applied}).documents.size());
  }
}

TEST_P(ApplierTest, PinsTheExactPositionWithinABatch) {
  std::vector<std::string> batch = log_->Next(20);
  batch.insert(batch.begin() + 10, effect::Encode({.body = effect::Pin()}));
  db_.Apply(batch);
  const auto pinned = db_.applier().Pinned(12);
  ASSERT_NE(pinned, nullptr);
  EXPECT_EQ(pinned->Find(kNs)->count(), test::Model({batch.data(), 10}).documents.size());
  EXPECT_EQ(db_.applier().Pinned(13), nullptr);

  db_.Apply(std::vector(Pins::kMaxPins, batch[10]));
  EXPECT_EQ(db_.applier().Pinned(12), nullptr);
}

TEST_P(ApplierTest, RefusedChangesAndEmptyEntriesOnlyAdvanceThePosition) {
  std::vector<Position> heard;
  db_.applier().OnCatalogChange([&](const auto& now) { heard.push_back(now->position()); });
  const auto change = [](catalog::Change body) { return effect::Encode({.body = body}); };
  db_.Apply({"", change(catalog::DropIndexes{kNs, {"absent"}}),
             change(catalog::CreateCollection{"db.other"}), ""});
  EXPECT_EQ(db_.Current()->position(), Position(5));
  EXPECT_THAT(heard, testing::ElementsAre(Position(4)));
}

TEST_P(ApplierTest, VerifyLapsesTheMembersVotes) {
  db_.Change(catalog::StartBuild{kNs, {test::Spec("firm", R"({"firm": 1})")}});
  const catalog::JobId job = db_.Current()->catalog().jobs.begin()->first;
  db_.Change(catalog::Vote{job, "a:1"});
  db_.Change(catalog::Vote{job, "b:1"});
  const Committed verify{.position = db_.Current()->position() + 1, .verified = "a:1"};
  db_.applier().Apply({&verify, 1});
  EXPECT_THAT(db_.Current()->catalog().FindJob(job)->votes, testing::ElementsAre("b:1"));
}

TEST_P(ApplierTest, ABatchThatFailsHalfwayIsNeverSeenOrFlushed) {
  AddIndexes();
  const Position before = db_.Current()->position();
  const bson::Document absent = bson::FromJson(R"({"_id": "absent"})");
  const effect::Writes impossible{db_.Current()->Find(kNs)->definition().id,
                                  {{effect::Kind::kDelete, absent}}};
  std::vector<std::string> batch = log_->Next(2000, /*plain=*/true);
  batch.push_back(effect::Encode({.body = impossible}));
  EXPECT_THROW(db_.Apply(batch), Error);
  EXPECT_EQ(db_.Current()->position(), before);
  EXPECT_THAT(db_.Documents(kNs), IsEmpty());
  db_.store().Barrier();
  EXPECT_EQ(db_.store().DurablePosition(), before);
  db_.Apply({""});  // A new snapshot would show whatever the memtables hold.
  EXPECT_THAT(db_.Documents(kNs), IsEmpty());
  EXPECT_THAT(db_.Errors(kNs), IsEmpty());
}

// A member sets its store aside on damage, and every member would meet this entry.
TEST_P(ApplierTest, AnEntryThatDoesNotFitIsNotReportedAsDamage) {
  const test::TempDir directory;
  std::vector<Code> faults;
  const auto on_fault = [&](const Error& fault) { faults.push_back(fault.code()); };
  test::AppliedStore db({.directory = directory.path() / "store", .on_fault = on_fault}, 3);
  db.Change(catalog::CreateCollection{kNs, GetParam()});
  db.CommitIndex(kNs, test::Spec("x", R"({"x": 1})"));
  // Enough for several shares.
  std::vector<bson::Document> documents(1000);
  effect::Writes writes{db.Current()->Find(kNs)->definition().id};
  for (int id = 0; bson::Document & document : documents) {
    document = bson::Builder().Add("_id", id++).Finish();
    writes.writes.push_back({effect::Kind::kInsert, document});
  }
  writes.writes.back().kind = effect::Kind::kDelete;
  EXPECT_THROW(db.Apply({effect::Encode({.body = writes})}), Error);
  EXPECT_THAT(faults, IsEmpty());
  const auto fails_halfway = [](store::Step& step) {
    step.WriteAhead(step.batch());
    Fail(Code::kDataCorruptionDetected, "it does not fit");
  };
  EXPECT_THROW(db.store().Run(fails_halfway), Error);
  EXPECT_THAT(faults, testing::ElementsAre(Code::kInternalError));
  EXPECT_THROW(db.store().Barrier(), Error);
}

}  // namespace
}  // namespace underway::apply
