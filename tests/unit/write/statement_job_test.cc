// When a statement may become a job, and how leaders take one over.
#include <gtest/gtest.h>

#include "bson/key.h"
#include "unit/write/lone_writer.h"
#include "write/statements/statement_job.h"

namespace underway::write {
namespace {

using test::Doc;
using test::Val;

class StatementJobTest : public LoneWriterTest {
 protected:
  StatementProgress Stored() { return ListStatements(*member_.store().Current()).at(0); }

  // Logs the start of a job, as a leader does that then dies.
  StatementDefinition Begin(int64_t resumes_in_vain) {
    const bson::OwnedValue update = Val("{'$inc': {'n': 1}}");
    const bson::OwnedValue hint = Val("'gone'");
    const StatementDefinition definition(Verb::kUpdate, {.update = update, .hint = hint}, {}, {});
    Draft draft(services_.sequencer, term(), kNs);
    StatementProgress progress{.ns = kNs,
                               .collection = draft.basis().collection(),
                               .range = {.last = Doc("{'_id': 1000}")},
                               .resumes_in_vain = resumes_in_vain};
    StageStart(draft, definition, progress);
    const Position position = draft.Submit().position;
    Await([&] { return member_.replica().applied() >= position; });
    return ReadDefinition(*member_.store().Current(), progress.id).value();
  }

  std::shared_ptr<StatementJob> Resume(const StatementDefinition& definition) {
    const auto job = std::make_shared<StatementJob>(services_, term(), definition, Stored());
    job->Start([](const auto&, const auto&, Position) {});
    return job;
  }
};

TEST_F(StatementJobTest, ADefinitionThatNoEntryCanHoldIsRefused) {
  InsertRange(0, kAtomicDocuments + 1);
  const std::string text(13 << 20, 'x');
  bson::Builder let;
  for (const char* name : {"a", "b", "c", "d", "e"}) let.Add(name, text);
  const bson::Document variables = let.Finish();
  const bson::OwnedValue update = Val("{'$inc': {'n': 1}}");
  const StatementResult result = Write({.ns = kNs,
                                        .verb = Verb::kUpdate,
                                        .statements = {{.update = update, .multi = true}},
                                        .let = variables,
                                        .may_run_as_job = true});
  EXPECT_EQ(result.error.value().code(), Code::kBSONObjectTooLarge);
  EXPECT_EQ(Count("{'n': 1}"), 0);
}

TEST_F(StatementJobTest, OneThatLeadersResumeInVainIsHeldAndCanBeAborted) {
  InsertRange(0, 10);
  const auto job = Resume(Begin(/*resumes_in_vain=*/100));
  Await([&] { return Stored().resumes == 1; });
  EXPECT_EQ(Stored().resumes_in_vain, 101);
  InsertRange(10, 20);
  job->Stop({Code::kInterrupted, "aborted"});
  Await([&] { return Stored().finished_ms.has_value(); });
  EXPECT_TRUE(Stored().error);
  EXPECT_EQ(Count("{'n': 0}"), 20);
}

TEST_F(StatementJobTest, ProgressClearsTheCountEvenIfTheHintedIndexHasGone) {
  InsertRange(0, 10);
  const StatementDefinition definition = Begin(/*resumes_in_vain=*/2);
  EXPECT_EQ(definition.ToStatement().hint.AsString(), "gone");
  Resume(definition);
  Await([&] { return Stored().finished_ms.has_value(); });
  EXPECT_EQ(Stored().resumes_in_vain, 0);
  EXPECT_EQ(Count("{'n': 1}"), 10);
}

TEST_F(StatementJobTest, AnEndedOneOutlivesSessionsAndIsNeverForgottenInSilence) {
  InsertRange(0, kAtomicDocuments + 1);
  for (int i = 0; i < 3; ++i) Change("{}", "{'$inc': {'n': 1}}", /*may_run_as_job=*/true);
  ForgetSessions(services_.sequencer, term(), member_.replica().applied() + 1);
  InsertRange(-1, 0);
  const std::vector<StatementProgress> before = ListStatements(*member_.store().Current());
  ASSERT_EQ(before.size(), 3);
  EXPECT_FALSE(before[0].follows_forgotten);

  Draft draft(services_.sequencer, term(), kNs);
  StatementProgress next{.ns = kNs};
  StageStart(draft, {}, next, /*kept=*/2);
  draft.Submit();
  InsertRange(-2, -1);
  EXPECT_EQ(Stored().id, before[1].id);
  EXPECT_FALSE(DescribeStatement(Stored())["earlierJobsForgotten"].missing());
}

TEST_F(StatementJobTest, AtomicOnesDisplaceOnlyEachOther) {
  InsertRange(0, kAtomicDocuments + 1);
  Change("{}", "{'$inc': {'n': 1}}", /*may_run_as_job=*/true);
  for (int i = 1; i <= 4; ++i) {
    Draft draft(services_.sequencer, term(), kNs);
    StageAtomic(draft, {.ns = kNs, .modified = i}, /*kept=*/1);
    const Position position = draft.Submit().position;
    Await([&] { return member_.replica().applied() >= position; });
  }
  const std::vector<StatementProgress> kept = ListStatements(*member_.store().Current());
  ASSERT_EQ(kept.size(), 3);
  EXPECT_FALSE(kept[0].atomic || kept[0].follows_forgotten);
  EXPECT_EQ(kept[1].modified, 3);
  EXPECT_TRUE(kept[1].follows_forgotten);
}

TEST_F(StatementJobTest, AtomicOnesAreForgottenInBatchesAndASlowOneBringsNoneBack) {
  InsertRange(0, 1);
  const auto log = [&](Draft& draft, size_t kept) {
    StageAtomic(draft, {.ns = kNs}, kept);
    const Position position = draft.Submit().position;
    Await([&] { return member_.replica().applied() >= position; });
    return ListStatements(*member_.store().Current()).size();
  };
  const auto longest_of_many = [&] {
    size_t longest = 0;
    for (int i = 0; i < 20; ++i) {
      Draft draft(services_.sequencer, term(), kNs);
      longest = std::max(longest, log(draft, /*kept=*/8));
    }
    return longest;
  };
  EXPECT_EQ(longest_of_many(), 11);
  Draft slow(services_.sequencer, term(), kNs);
  longest_of_many();
  const int64_t oldest = Stored().id;
  log(slow, /*kept=*/1);
  EXPECT_EQ(Stored().id, oldest);
}

using LateAbortTest = LoneWriterTest;

TEST_F(LateAbortTest, ItFailsIfTheJobHasLoggedItsLastEntry) {
  constexpr int kLast = kAtomicDocuments;
  InsertRange(0, kLast + 1);
  auto deleted = std::async(std::launch::async, [&] {
    return Write({.ns = kNs,
                  .verb = Verb::kDelete,
                  .statements = {{.multi = true}},
                  .may_run_as_job = true,
                  .docs_per_second = 1});
  });
  Await([&] { return !ListStatements(*member_.store().Current()).empty(); });
  const int64_t id = ListStatements(*member_.store().Current())[0].id;
  const auto aborted = std::make_shared<std::promise<std::optional<Error>>>();
  auto answer = aborted->get_future();
  member_.store().Run([&](store::Step& /*holds_up_apply*/) {
    services_.statement_jobs.Control({static_cast<catalog::JobId>(id), std::nullopt, 0},
                                     [](const auto&) {});
    Await([&] {
      return !Draft(services_.sequencer, term(), kNs)
                  .Get(bson::Key(bson::OwnedValue::Int32(kLast)));
    });
    services_.statement_jobs.Abort(id, [aborted](const auto& error) { aborted->set_value(error); });
  });
  EXPECT_TRUE(answer.get());
  EXPECT_EQ(deleted.get().matched, kLast + 1);
}

TEST(StatementTurnsTest, APlainStatementWaitsOnlyForEarlierTurns) {
  StatementTurns turns;
  const StatementTurns::Turn earlier = turns.Take({7});
  StatementTurns::Turn plain;
  EXPECT_TRUE(turns.IsBehind(plain, 7, 1));
  StatementTurns::Turn later = turns.Take({7});
  turns.End(earlier);
  EXPECT_FALSE(turns.IsBehind(plain, 7, 1));
  EXPECT_FALSE(turns.IsBehind(later, 7, 1));
}

}  // namespace
}  // namespace underway::write
