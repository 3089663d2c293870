// Every store of several histories meets every log of them, under every state of the other facts.
#include "replica/recovery_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "raft/node_state.h"

namespace underway::replica {
namespace {

using SetAside = RecoveryPlan::SetAside;

constexpr uint64_t kOurs = 7, kTheirs = 8, kNonce = 5, kSequence = 10;
constexpr Term kForced{uint64_t{1} << raft::kEpochShift};
constexpr uint64_t kLength = 3;

// A line of entries. Two lines agree as far as their letters do.
struct Line {
  std::string letters;
  std::vector<History> entries;
};

std::vector<Line> Lines() {
  const History before_7{kOurs, Term(1), 0}, first{kOurs, Term(1), 11};
  return {{"abc", {before_7, first, {kOurs, Term(2), 12}}},
          {"abd", {before_7, first, {kOurs, Term(2), 13}}},  // It went back to an old disk.
          {"aef", {before_7, {kOurs, kForced, 14}, {kOurs, kForced, 14}}},
          {"xyz", {{kTheirs, Term(1), 0}, {kTheirs, Term(1), 15}, {kTheirs, kForced, 16}}}};
}

StoreFacts StoreOf(const Line& line, uint64_t position) {
  if (position == 0) return {};
  return {Position(position), line.entries[position - 1], true};
}

LogFacts LogOf(const Line& line, uint64_t base, uint64_t last) {
  LogFacts log{.exists = true,
               .state = {.term = line.entries[last - 1].term, .knows_commit = true},
               .end = {kNonce, kSequence}};
  for (uint64_t position = 1; position <= last; ++position) {
    const History& history = line.entries[position - 1];
    const raft::Config config{.set_id = history.set_id,
                              .members = {{.id = "a"}, {.id = "b"}, {.id = "c"}},
                              .history_id = history.id};
    log.index.Append({Position(position), history.term, raft::EntryKind::kConfig,
                      raft::Payload(raft::EncodeConfig(config))});
  }
  log.index.Compact(Position(base));
  return log;
}

// What the next start finds.
RecoveryFacts After(RecoveryFacts facts, const RecoveryPlan& plan) {
  if (plan.put_kept_back) facts.log = facts.kept.value();
  if (plan.remove_kept) facts.kept.reset();
  if (!plan.verified) facts.mark.reset();
  if (plan.keep_log) facts.kept = facts.log;
  if (plan.reset_log) facts.log.index = raft::LogIndex(FreshBase(facts.store, 1));
  facts.log = {.exists = true, .state = plan.state, .index = facts.log.index, .end = facts.log.end};
  facts.has_had_log = true;
  facts.restoring = false;
  return facts;
}

void CheckPair(const RecoveryFacts& facts, bool belong_together) {
  const RecoveryPlan plan = PlanRecovery(facts);
  const bool current = facts.mark && facts.mark->nonce == kNonce &&
                       facts.mark->sequence <= kSequence && !facts.log.lost_tail;
  ASSERT_EQ(plan.reset_log, !belong_together);
  ASSERT_EQ(plan.verified, belong_together && current);
  ASSERT_EQ(plan.keep_log, !belong_together);
  ASSERT_EQ(plan.set_log_aside != SetAside::kNo, !belong_together || facts.log.lost_tail);
  ASSERT_TRUE(plan.state.knows_commit);

  const uint64_t home =
      facts.store.position > 0 ? facts.store.history.set_id : facts.directory_set_id;
  const bool may_be_foreign = !belong_together && home != facts.log.index.config().set_id;
  ASSERT_EQ(plan.state.term, may_be_foreign ? Term() : facts.log.state.term);
  ASSERT_EQ(plan.set_log_aside == SetAside::kForTheOperator, may_be_foreign);

  const RecoveryPlan again = PlanRecovery(After(facts, plan));
  ASSERT_FALSE(again.reset_log || again.put_kept_back || (plan.keep_log && again.remove_kept));
  ASSERT_EQ(again.state, plan.state);
}

void CheckUnderAllOtherFacts(RecoveryFacts facts, bool belong_together) {
  const std::vector<std::optional<log::Mark::Value>> marks{
      {}, {{kNonce, kSequence}}, {{kNonce, kSequence + 1}}, {{kNonce + 1, kSequence}}};
  for (const auto& mark : marks) {
    for (const uint64_t directory_set_id : {uint64_t{0}, kOurs, kTheirs}) {
      for (int bits = 0; bits < 8; ++bits) {
        facts.mark = mark;
        facts.directory_set_id = directory_set_id;
        facts.log.lost_tail = (bits & 1) != 0;
        facts.crashed_here = (bits & 2) != 0;
        facts.has_had_log = (bits & 4) != 0;
        ASSERT_NO_FATAL_FAILURE(CheckPair(facts, belong_together));
      }
    }
  }
}

template <class Check>
void ForEachPair(Check check) {
  for (const Line& stored : Lines()) {
    for (const Line& logged : Lines()) {
      for (uint64_t at = 0; at <= kLength; ++at) {
        for (uint64_t last = 1; last <= kLength; ++last) {
          for (uint64_t base = 0; base <= last; ++base) {
            SCOPED_TRACE(fmt::format("store {} at {}, log {} from {} to {}", stored.letters, at,
                                     logged.letters, base, last));
            const bool belong_together = base <= at && at <= last &&
                                         logged.letters.starts_with(stored.letters.substr(0, at));
            check({.store = StoreOf(stored, at), .log = LogOf(logged, base, last), .seeds = 3},
                  belong_together, StoreOf(logged, last));
          }
        }
      }
    }
  }
}

TEST(RecoveryPlan, ALogGoesOnExactlyFromTheStoresOfItsOwnHistory) {
  ForEachPair([](const RecoveryFacts& facts, bool belong_together, const StoreFacts& /*own*/) {
    CheckUnderAllOtherFacts(facts, belong_together);
  });
}

TEST(RecoveryPlan, AfterAnyWrongStoreTheLogReturnsWithItsOwn) {
  ForEachPair([](const RecoveryFacts& facts, bool belong_together, const StoreFacts& own) {
    if (belong_together) return;
    RecoveryFacts later = After(facts, PlanRecovery(facts));
    later.store = own;
    const RecoveryPlan plan = PlanRecovery(later);
    EXPECT_TRUE(plan.put_kept_back && plan.remove_kept);
    EXPECT_FALSE(plan.reset_log || plan.verified);
    EXPECT_EQ(plan.state.term, facts.log.state.term);
  });
}

TEST(RecoveryPlan, AKeptLogTakesOverALaterEpochOnlyFromItsOwnSet) {
  const Line line = Lines().front();
  for (const Term heard : {Term(9), kForced}) {
    for (const uint64_t from : {uint64_t{0}, kOurs, kTheirs}) {
      const RecoveryPlan plan = PlanRecovery(
          {.store = StoreOf(line, 2),
           .log = {.exists = true, .state = {.term = heard, .vote = "b", .epoch_set_id = from}},
           .kept = LogOf(line, 1, 3),
           .seeds = 3});
      const bool counts = heard != kForced || from == kOurs;
      EXPECT_EQ(plan.state.term, counts ? heard : Term(2));
      EXPECT_EQ(plan.state.vote, counts ? "b" : "");
    }
  }
}

TEST(RecoveryPlan, WithoutALogOnlyANewMemberOrARestoredOneMayFoundASet) {
  for (const uint64_t position : {0, 2}) {
    for (const bool has_had_log : {false, true}) {
      for (const bool restoring : {false, true}) {
        const RecoveryFacts facts{.store = StoreOf(Lines().front(), position),
                                  .has_had_log = has_had_log,
                                  .restoring = restoring,
                                  .seeds = 3};
        const RecoveryPlan plan = PlanRecovery(facts);
        EXPECT_EQ(plan.state.knows_commit, has_had_log || (position > 0 && !restoring));
        const RecoveryPlan again = PlanRecovery(After(facts, plan));
        EXPECT_FALSE(again.reset_log);
        EXPECT_EQ(again.state, plan.state);
      }
    }
  }
}

TEST(RecoveryPlan, AStoreWithoutAStampFitsOnlyWhatAnOlderReleaseApplied) {
  const History old{kOurs, Term(1), 0};
  const Line line{"abc", {old, old, old}};
  RecoveryFacts facts{.store = {.position = 1}, .log = LogOf(line, 0, 2), .seeds = 3};
  const RecoveryPlan upgrade = PlanRecovery(facts);
  ASSERT_FALSE(upgrade.reset_log);
  LogFacts log = LogOf(line, 0, 3);
  log.state = upgrade.state;
  EXPECT_TRUE(Fits({.position = 2}, log));
  EXPECT_FALSE(Fits({.position = 3}, log));
  EXPECT_TRUE(Fits(StoreOf(line, 3), log));
  EXPECT_FALSE(Fits({.position = 2, .history = {kTheirs, Term(1)}}, log));
  log.index.Compact(3);  // As if it had copied a member of that release.
  EXPECT_TRUE(Fits({.position = 3}, log));
  log.of_other_store = true;
  EXPECT_FALSE(Fits({.position = 3}, log));
  EXPECT_FALSE(Fits({.position = 2}, LogOf(Lines().front(), 2, 3)));
}

TEST(RecoveryPlan, ALoneVoterWaitsOnlyForALossThatItCanProve) {
  const RecoveryFacts whole{.log = {.exists = true, .end = {kNonce, kSequence}}, .seeds = 1};
  const auto waits = [&](std::optional<log::Mark::Value> mark, const auto& change) {
    RecoveryFacts facts = whole;
    facts.mark = mark;
    change(facts);
    const RecoveryPlan plan = PlanRecovery(facts);
    return plan.apply_log && plan.reset_log && plan.state.knows_commit;
  };
  const auto nothing = [](RecoveryFacts&) {};
  EXPECT_FALSE(waits({}, nothing));
  EXPECT_FALSE(waits({{kNonce, kSequence}}, nothing));
  EXPECT_FALSE(waits({{kNonce + 1, 1}}, nothing));
  EXPECT_FALSE(waits({{kNonce, kSequence + 1}}, [](auto& facts) { facts.seeds = 3; }));
  EXPECT_TRUE(waits({{kNonce, kSequence + 1}}, nothing));
  EXPECT_TRUE(waits({{kNonce + 1, 1}}, [](auto& facts) { facts.crashed_here = true; }));
  EXPECT_TRUE(waits({}, [](auto& facts) { facts.log.lost_tail = true; }));
  EXPECT_TRUE(waits({}, [](auto& facts) { facts.log.noted_behind = true; }));
}

}  // namespace
}  // namespace underway::replica
