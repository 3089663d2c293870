// Which documents a statement with a filter picks and counts, and how many it may change.
#include "write/selection.h"

#include <gtest/gtest.h>

#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

using test::Doc;
using test::Val;

constexpr const char* kHalf = "{'$expr': {'$lt': [{'$rand': {}}, 0.5]}}";
// It fails where `d` is 0, and matches where `d` is missing or positive.
constexpr const char* kDivides =
    "{'$expr': {'$gt': [{'$divide': [1, {'$ifNull': ['$d', 1]}]}, 0]}}";

// A statement that has found its matches, and lets others write before it commits.
struct Paused {
  Paused(Services& services, Term term, const char* ns, const std::string& spec,
         const std::string& operators, const char* first_by = nullptr)
      : filter(Doc(spec)),
        update(Val(operators)),
        sort(Doc(first_by == nullptr ? "{}" : first_by)),
        statement{.filter = filter, .update = update, .sort = sort, .multi = first_by == nullptr},
        permit(services.large_selection),
        draft(services.sequencer, term, ns),
        selection(action, draft.basis(), services, operation, permit, SIZE_MAX) {}

  // Nothing if it has a conflict.
  std::optional<StatementResult> Commit() {
    const StatementResult result = selection.StageIn(draft, nullptr);
    const bool accepted = draft.Submit(&selection.feed()).verdict == Verdict::kAccepted;
    return accepted ? std::optional(result) : std::nullopt;
  }

  bson::Document filter;
  bson::OwnedValue update;
  bson::Document sort;
  Statement statement;
  Action action{Verb::kUpdate, statement, {}};
  Operation operation;
  Operation::Scope scope{operation};
  Permit permit;
  Draft draft;
  Selection selection;
};

TEST(EditTest, ASentEditKeepsItsSizesAndFreesItsDetails) {
  Edit edit{.details = std::string(9000, 'd'), .as_overlay = AsOverlay{std::string(1000, 'p')}};
  const size_t weight = edit.weight();
  edit.DropDetails();
  EXPECT_LT(edit.details.capacity(), 100);
  EXPECT_FALSE(edit.as_overlay);
  EXPECT_EQ(edit.detail_bytes(), 9000);
  EXPECT_EQ(edit.weight(), weight);
}

class SelectionTest : public LoneWriterTest {};

TEST_F(SelectionTest, MatchesThatStayAsTheyAreDoNotMakeAStatementTooLarge) {
  InsertRange(0, 1000);
  Change("{'_id': {'$in': [0, 999]}}", "{'$set': {'old': 1}}");
  const StatementResult result = Change("{}", "{'$rename': {'old': 'new'}}");
  ASSERT_FALSE(result.error) << result.error->what();
  EXPECT_EQ(result.matched, 1000);
  EXPECT_EQ(result.modified, 2);
}

TEST_F(SelectionTest, TheyAreCountedAsOfTheCommit) {
  InsertRange(0, 500);
  Change("{'_id': {'$lt': 10}}", "{'$set': {'x': 1}}");
  Paused statement(services_, term(), kNs, "{'n': 0}", "{'$unset': {'x': 1}}");
  const auto disturb = [this](int base) {
    const auto range = [base](int first, int end) {
      return fmt::format("{{'_id': {{'$gte': {}, '$lt': {}}}}}", base + first, base + end);
    };
    Change(range(0, 7), "");
    Change(range(7, 30), "{'$set': {'n': 1}}");
    Change(range(20, 40), "{'$set': {'n': 0, 'x': 1}}");
    Change(range(35, 45), "{'$unset': {'x': 1}}");
    InsertRange(1000 + base, 1003 + base);
  };
  // Before its plan has run, after that, and to the same documents again.
  for (const int base : {0, 100, 110}) {
    disturb(base);
    ASSERT_TRUE(statement.selection.Refresh(false));
  }
  Change("{'_id': 400}", "");
  ASSERT_FALSE(statement.Commit());
  ASSERT_TRUE(statement.selection.Refresh(false));
  const int64_t matches = Count("{'n': 0}");
  const int64_t changes = Count("{'n': 0, 'x': 1}");
  const auto result = statement.Commit();
  ASSERT_TRUE(result);
  EXPECT_EQ(result->matched, matches);
  EXPECT_EQ(result->modified, changes);
}

TEST_F(SelectionTest, TheCountOutlastsTheMemoryOfOthersChanges) {
  constexpr int kMany = 70'000;
  InsertRange(0, 10);
  Paused statement(services_, term(), kNs, "{'n': 0}", "{'$unset': {'x': 1}}");
  InsertRange(10, kMany);
  Change("{'_id': {'$lt': 3}}", "");
  ASSERT_TRUE(statement.selection.Refresh(false));
  Change("{'_id': {'$gte': 5, '$lt': 50}}", "{'$set': {'n': 1}}");
  ASSERT_TRUE(statement.selection.Refresh(false));
  EXPECT_EQ(statement.Commit().value().matched, kMany - 3 - 45);
}

TEST_F(SelectionTest, AStatementThatChangesTooManyIsRefused) {
  InsertRange(0, kAtomicDocuments + 1);
  for (const char* update : {"{'$inc': {'n': 1}}", ""}) {
    EXPECT_EQ(Change("{}", update).error.value().code(), Code::kTransactionTooLarge);
    EXPECT_EQ(Count("{'n': 0}"), kAtomicDocuments + 1);
  }
  EXPECT_EQ(Change("{'_id': {'$gt': 0}}", "{'$inc': {'n': 1}}").modified, kAtomicDocuments);
}

TEST_F(SelectionTest, ASortMayBeNaturalButNotBackward) {
  InsertRange(0, 20);
  const auto error_of = [&](const bson::Document& order) {
    return Write({.ns = kNs, .verb = Verb::kDelete, .statements = {{.sort = order}}}).error;
  };
  EXPECT_FALSE(error_of(Doc("{'$natural': 1}")));
  EXPECT_EQ(Count("{'_id': 0}"), 0);
  EXPECT_EQ(error_of(Doc("{'$natural': -1}")).value().code(), Code::kBadValue);
  EXPECT_EQ(Count("{}"), 19);
}

TEST_F(SelectionTest, AFilterThatFailsOnAnothersChangePastTheChoiceIsIgnored) {
  InsertRange(0, 20);
  for (const auto& [sort, id] :
       {std::pair("{}", 0), {"{'_id': 1}", 0}, {"{'_id': -1}", 19}, {"{'$natural': 1}", 0}}) {
    Change("{}", "{'$unset': {'d': 1, 'chosen': 1}}");
    Paused statement(services_, term(), kNs, kDivides, "{'$set': {'chosen': 1}}", sort);
    Change("{'_id': 10}", "{'$set': {'d': 0}}");
    ASSERT_TRUE(statement.selection.Refresh(false));
    ASSERT_TRUE(statement.Commit());
    // Unlike a read, a write sees it before it is applied.
    const std::string chosen = fmt::format("{{'_id': {}, 'chosen': 1}}", id);
    EXPECT_EQ(Change(chosen, "{'$inc': {'n': 1}}").matched, 1);
  }
}

TEST_F(SelectionTest, ThatFailureCountsOnceItIsReachedUnlessItHasBeenMended) {
  InsertRange(0, 3);
  for (const char* sort : {"{}", "{'_id': 1}", "{'_id': -1}"}) {
    for (const bool mended : {false, true}) {
      Change("{}", "{'$unset': {'d': 1}}");
      Paused statement(services_, term(), kNs, kDivides, "{'$inc': {'n': 1}}", sort);
      Change("{'_id': 1}", "{'$set': {'d': 0}}");
      ASSERT_TRUE(statement.selection.Refresh(false));
      if (mended) Change("{'_id': 1}", "{'$set': {'d': -1}}");
      const auto fails = [&] {
        return StatementErrorOf([&] { statement.selection.Refresh(false); }).has_value();
      };
      Change("{'_id': 0}", "{'$set': {'d': -1}}");
      const bool reached = std::string_view(sort) == "{'_id': 1}";
      EXPECT_EQ(fails(), reached && !mended) << sort;
      Change("{'_id': 2}", "{'$set': {'d': -1}}");
      EXPECT_EQ(fails(), !mended) << sort;
    }
  }
}

TEST_F(SelectionTest, AChoiceByChanceIsNotTestedAgain) {
  std::vector<bson::Document> documents(100, Doc("{'lines': [0, 1]}"));
  Insert(documents);
  const bson::Document filter = Doc(fmt::format("{{'$and': [{}, {{'lines': 1}}]}}", kHalf));
  const bson::OwnedValue update = Val("{'$set': {'lines.$': 1}, '$inc': {'n': 1}}");
  for (int i = 0; i < 40; ++i) {
    const StatementResult result = Write(
        {.ns = kNs, .verb = Verb::kUpdate, .statements = {{.filter = filter, .update = update}}});
    ASSERT_EQ(result.modified, 1);
  }
}

// Both bounds lie over seven standard deviations from a half, and from the quarter of two tests.
TEST_F(SelectionTest, EachOfManyHasOneChance) {
  InsertRange(0, 4000);
  EXPECT_NEAR(Change(kHalf, "{'$set': {'n': 0}}").matched, 2000, 400);
  EXPECT_NEAR(Change(kHalf, "{'$set': {'n': 1}}", /*may_run_as_job=*/true).modified, 2000, 400);
}

}  // namespace
}  // namespace underway::write
