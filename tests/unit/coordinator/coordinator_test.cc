#include "coordinator/coordinator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "bson/json.h"

namespace underway::coordinator {
namespace {

using catalog::JobState;
using Members = std::set<MemberId>;

// The first of the best-rated members, if that is rated above "a".
std::optional<MemberId> Rival(const Decisions& decisions) {
  const auto best =
      std::ranges::max_element(decisions.ratings, {}, &IndexRatings::value_type::second);
  return best->first == "a" ? std::nullopt : std::optional(best->first);
}

// Five members, of which "a" leads. The simulator covers faults; these pin the policy down.
class CoordinatorTest : public testing::Test {
 protected:
  void Build(bool unique) {
    const catalog::IndexSpec spec{"x", bson::FromJson(R"({"x": 1})"), unique};
    job_ = Apply(catalog_, catalog::StartBuild{"d.c", {spec}}, 0).jobs.back();
  }

  void Migrate(Need need) {
    for (const MemberId& member : reachable_) progress_[member].need = need;
    Apply(catalog_, catalog::CreateCollection{"d.c"}, 0);
    job_ = Apply(catalog_, catalog::StartMigration{"d.c", {2, "firm"}}, 0).jobs.back();
  }

  View ViewOf(const MemberId& member) {
    const Progress& progress = progress_[member];
    return {.catalog = catalog_,
            .self = member,
            .progress = {{job_, progress}},
            .has_all_enforced = !job().enforced || progress.complete,
            .has_all_committed = job().running() || progress.complete,
            .unready = progress.complete ? std::set<catalog::JobId>() : std::set{job_},
            .halted = halted_ ? std::set{job_} : std::set<catalog::JobId>(),
            .ms_left = {{job_, ms_left_}},
            .leading = member == "a",
            .voters = {"a", "b", "c", "d", "e"},
            .nonvoters = nonvoters_,
            .reachable = reachable_};
  }

  // Reports, decides and applies until nothing changes.
  std::optional<MemberId> Settle(int64_t after_ms = 0) {
    now_ms_ += after_ms;
    for (;;) {
      for (const MemberId& member : reachable_) {
        coordinator_.OnReport(DecodeReport(Encode(MakeReport(ViewOf(member)))), now_ms_);
      }
      const Decisions decisions = coordinator_.Decide(ViewOf("a"), now_ms_);
      if (decisions.changes.empty()) return Rival(decisions);
      for (const auto& change : decisions.changes) Apply(catalog_, change, 0);
    }
  }

  std::optional<MemberId> Complete(const Members& members) {
    for (const MemberId& member : members) progress_[member].complete = true;
    return Settle();
  }

  void Verified(const Members& members) {
    for (const MemberId& member : members) progress_[member].need = Need::kSwitchTurn;
    Settle();
  }

  // Lets time pass, in which only `working` advance.
  void Pass(int64_t ms, const Members& working) {
    for (; ms > 0; ms -= 1000) {
      for (const MemberId& member : working) ++progress_[member].work;
      Settle(1000);
    }
  }

  // Has each member switch in its turn, and returns their order.
  std::string SwitchInTurns() {
    std::string order;
    while (!job().slots.empty()) {
      EXPECT_EQ(job().slots.size(), 1);
      order += *job().slots.begin();
      Complete(Members(job().slots));
    }
    return order;
  }

  const catalog::Job& job() const { return *catalog_.FindJob(job_); }

  catalog::Catalog catalog_;
  catalog::JobId job_ = 0;
  int64_t ms_left_ = 0;
  std::map<MemberId, Progress> progress_;
  Members reachable_{"a", "b", "c", "d", "e"};
  Members nonvoters_;
  Coordinator coordinator_;
  int64_t now_ms_ = 0;
  bool halted_ = true;  // An unfinished copy does not advance.
};

TEST_F(CoordinatorTest, CommitsAtAMajorityAndThenALateLeaderHandsOver) {
  Build(false);
  Complete({"b", "c"});
  EXPECT_TRUE(job().running());
  EXPECT_EQ(Complete({"d"}), std::nullopt);
  EXPECT_EQ(job().state, JobState::kCommitted);
  EXPECT_EQ(Settle(Ratings::kGraceMs), "b");
}

TEST_F(CoordinatorTest, IndexChangesElsewhereDoNotRestartALateLeadersTime) {
  Build(false);
  Complete({"b", "c", "d"});
  for (int64_t ms = 1000; ms < Ratings::kGraceMs; ms += 1000) {
    EXPECT_EQ(Settle(1000), std::nullopt);
    ++catalog_.indexes_digest;  // The leader applies it before any report shows it.
    EXPECT_EQ(Rival(coordinator_.Decide(ViewOf("a"), now_ms_)), std::nullopt);
  }
  EXPECT_EQ(Settle(1000), "b");
}

TEST_F(CoordinatorTest, LaterUniqueBuildsDoNotRestartALateLeadersTime) {
  Build(true);
  std::set<catalog::JobId> builds{job_};
  const auto view_of = [&](const MemberId& member) {  // All but the leader have every build.
    View view = ViewOf(member);
    for (const catalog::JobId id : builds) view.progress[id].complete = member != "a";
    view.halted = view.unready = member == "a" ? builds : std::set<catalog::JobId>();
    return view;
  };
  const auto settle = [&] {
    for (;;) {
      for (const MemberId& each : reachable_)
        coordinator_.OnReport(MakeReport(view_of(each)), now_ms_);
      const Decisions decisions = coordinator_.Decide(view_of("a"), now_ms_);
      if (decisions.changes.empty()) return Rival(decisions);
      for (const auto& change : decisions.changes) Apply(catalog_, change, 0);
    }
  };
  const catalog::IndexSpec spec{"x", bson::FromJson(R"({"x": 1})"), true};
  for (; now_ms_ < Ratings::kGraceMs; now_ms_ += 1000) {
    EXPECT_EQ(settle(), std::nullopt);
    const std::string ns = "d.c" + std::to_string(now_ms_);
    builds.insert(Apply(catalog_, catalog::StartBuild{ns, {spec}}, 0).jobs.back());
    ++catalog_.indexes_digest;
    EXPECT_EQ(Rival(coordinator_.Decide(view_of("a"), now_ms_)), std::nullopt);
  }
  EXPECT_EQ(settle(), "b");
}

TEST_F(CoordinatorTest, TheLeaderOfABuildStaysWhileItsCopyAdvances) {
  for (const bool unique : {false, true}) {
    catalog_ = {};
    coordinator_ = {};
    progress_.clear();
    halted_ = false;
    Build(unique);
    Settle();
    Settle(100 * Ratings::kGraceMs);
    EXPECT_EQ(Complete({"b", "c", "d"}), std::nullopt);
    for (int i = 0; i < 100; ++i) EXPECT_EQ(Settle(Ratings::kGraceMs), std::nullopt);
    halted_ = true;
    EXPECT_EQ(Settle(), std::nullopt);
    EXPECT_EQ(Settle(Ratings::kGraceMs), "b");
  }
}

TEST_F(CoordinatorTest, ButOnlyForTwiceTheTimeThatAMajorityTook) {
  halted_ = false;
  Build(true);
  Settle();
  Settle(60'000);
  Complete({"b", "c", "d"});
  EXPECT_EQ(Settle(120'000), std::nullopt);
  EXPECT_EQ(Settle(Ratings::kGraceMs), "b");
}

TEST_F(CoordinatorTest, AndNotAtAllIfItsPaceIsFarTooSlow) {
  halted_ = false;
  Build(false);
  Settle();
  ms_left_ = 250'000;
  Settle(60'000);
  Complete({"b", "c", "d"});
  EXPECT_EQ(Settle(), std::nullopt);
  ms_left_ -= 20'000;
  EXPECT_EQ(Settle(20'000), std::nullopt);  // At twice that pace it would be in time.
  ms_left_ = 600'000;
  EXPECT_EQ(Settle(), std::nullopt);
  EXPECT_EQ(Settle(Ratings::kGraceMs), "b");
}

TEST_F(CoordinatorTest, OneThatIsElectedWithoutALiveIndexHandsOver) {
  halted_ = false;
  Build(false);
  Complete({"b", "c", "d"});
  View following = ViewOf("a");
  following.leading = false;
  coordinator_.Decide(following, now_ms_);
  EXPECT_EQ(Settle(), std::nullopt);
  EXPECT_EQ(Settle(Ratings::kGraceMs), "b");
}

TEST_F(CoordinatorTest, ALongBuildThatNobodyHasFinishedIsNoReasonToHandOver) {
  Build(false);
  EXPECT_EQ(Complete({"b"}), std::nullopt);
  EXPECT_EQ(Settle(Ratings::kGraceMs), std::nullopt);
}

TEST_F(CoordinatorTest, AUniqueBuildNeedsTheLeadersVerdict) {
  Build(true);
  Complete({"b", "c", "d"});
  EXPECT_FALSE(job().enforced);
  Complete({"a"});
  EXPECT_TRUE(job().enforced && job().running());
  EXPECT_TRUE(WantsVerdict(ViewOf("a"), job()));
  progress_["a"].verdict_clean = true;
  Settle();
  EXPECT_EQ(job().state, JobState::kCommitted);
}

// The engine forgets a verdict that is not wanted, and would scan again.
TEST_F(CoordinatorTest, ACleanVerdictIsKeptUntilItCanBeCommitted) {
  Build(true);
  Complete({"a", "b", "c"});
  progress_["c"].complete = false;
  progress_["a"].verdict_clean = true;
  Settle();
  ASSERT_TRUE(job().enforced && job().running());
  EXPECT_TRUE(WantsVerdict(ViewOf("a"), job()));
  Complete({"d"});
  EXPECT_EQ(job().state, JobState::kCommitted);
  EXPECT_FALSE(WantsVerdict(ViewOf("a"), job()));
}

TEST_F(CoordinatorTest, ALeaderWithoutAnEnforcedIndexHandsOverAtOnce) {
  Build(true);
  Complete({"a", "c", "d"});
  progress_["a"].complete = false;
  EXPECT_EQ(Settle(), "c");
}

TEST_F(CoordinatorTest, ReportsFromAnEarlierTermChooseNoSuccessor) {
  Build(true);
  Complete({"a", "b", "c"});
  progress_["a"].complete = false;
  EXPECT_EQ(Settle(), "b");
  View following = ViewOf("a");
  following.leading = false;
  coordinator_.Decide(following, now_ms_);
  EXPECT_EQ(Rival(coordinator_.Decide(ViewOf("a"), now_ms_)), std::nullopt);
}

TEST_F(CoordinatorTest, OneObjectionAborts) {
  Build(false);
  progress_["e"].objection = Error(Code::kCannotIndexParallelArrays, "parallel arrays");
  Complete({"a", "b", "c"});
  EXPECT_EQ(job().error.value().code(), Code::kCannotIndexParallelArrays);
}

TEST_F(CoordinatorTest, MembersWithRoomNeedTurnsOnlyToSwitchAndTheLeaderIsLast) {
  Migrate(Need::kNothing);
  Verified({"a"});
  EXPECT_TRUE(job().slots.empty() && job().copiers.empty());
  Verified({"c", "d", "e"});
  EXPECT_EQ(SwitchInTurns(), "cde");
  Verified({"b"});
  EXPECT_EQ(SwitchInTurns(), "ba");
  EXPECT_EQ(job().state, JobState::kCommitted);
}

TEST_F(CoordinatorTest, MembersShortOfSpaceCopyAMinorityAtATimeAndSwitchOneAtATime) {
  Migrate(Need::kCopyTurn);
  Settle();
  EXPECT_EQ(job().copiers, (Members{"b", "c"}));
  EXPECT_FALSE(TurnsOf(catalog_, *catalog_.Find("d.c"), "b").to_switch);
  progress_["b"].need = Need::kNothing;
  Settle();
  EXPECT_EQ(job().copiers, (Members{"b", "c"}));
  Verified({"b", "c"});
  EXPECT_EQ(job().copiers, (Members{"d", "e"}));
  EXPECT_EQ(SwitchInTurns(), "bc");
}

TEST_F(CoordinatorTest, NobodyWaitsForAFullOrHungMember) {
  Migrate(Need::kNothing);
  progress_["b"].stalled = true;
  Pass(Migrations::kStuckAfterMs + 1000, {"a", "d", "e"});
  Verified({"a", "d", "e"});
  EXPECT_EQ(SwitchInTurns(), "dea");
  EXPECT_EQ(job().state, JobState::kCommitted);
}

TEST_F(CoordinatorTest, AReadyMajorityWaitsForASlowMemberOnlyBriefly) {
  Migrate(Need::kNothing);
  Verified({"a", "c", "d", "e"});
  EXPECT_EQ(SwitchInTurns(), "cde");
  Pass(Migrations::kLeastPatienceMs, {"b"});
  EXPECT_EQ(SwitchInTurns(), "a");
  EXPECT_EQ(job().state, JobState::kCommitted);
}

TEST_F(CoordinatorTest, AHolderThatHangsLosesEitherTurn) {
  Migrate(Need::kCopyTurn);
  Settle();
  progress_["b"].percent = 90;
  Pass(3 * Migrations::kStuckAfterMs, {"c", "d"});
  EXPECT_EQ(job().copiers, (Members{"c", "d"}));
  Verified({"c", "d"});
  EXPECT_EQ(job().slots, Members{"c"});
  Pass(Migrations::kStuckAfterMs, {"b", "e"});
  EXPECT_EQ(job().slots, Members{"d"});
}

TEST_F(CoordinatorTest, AMemberThatOnceHungSwitchesBesideOneThatStillHangs) {
  Migrate(Need::kNothing);
  Verified({"a", "b", "c", "d", "e"});
  Pass(6 * Migrations::kStuckAfterMs, {});
  for (int64_t ms = 0; ms < 3 * Migrations::kStuckAfterMs && job().running(); ms += 1000) {
    Pass(1000, {});
    while (!job().slots.empty() && !job().slots.contains("e")) Complete(Members(job().slots));
  }
  EXPECT_EQ(job().state, JobState::kCommitted);
}

TEST_F(CoordinatorTest, MembersThatHangTakeTurnsAtCopying) {
  Migrate(Need::kCopyTurn);
  Pass(6 * Migrations::kStuckAfterMs, {});
  Members offered;
  for (int64_t ms = 0; ms < 4 * Migrations::kStuckAfterMs; ms += 1000) {
    Pass(1000, {});
    EXPECT_EQ(job().copiers.size(), 2);
    offered.insert(job().copiers.begin(), job().copiers.end());
  }
  EXPECT_EQ(offered, reachable_);
}

TEST_F(CoordinatorTest, ATurnPassesOnFromASilentOrStalledMember) {
  Migrate(Need::kCopyTurn);
  Settle();
  reachable_.erase("b");
  progress_["c"].stalled = true;
  Settle(Migrations::kTurnLifeMs);
  EXPECT_EQ(job().copiers, (Members{"d", "e"}));
}

TEST_F(CoordinatorTest, AMemberKeepsItsTurnThroughARestart) {
  Migrate(Need::kCopyTurn);
  Settle();
  reachable_.erase("b");
  Pass(Migrations::kTurnLifeMs - 1000, reachable_);
  Settle(999);
  EXPECT_EQ(job().copiers, (Members{"b", "c"}));
  reachable_.insert("b");
  Pass(Migrations::kTurnLifeMs, reachable_);
  EXPECT_EQ(job().copiers, (Members{"b", "c"}));
}

TEST_F(CoordinatorTest, AReturningMemberTakesTheTurnOfOneThatIsFarBehindIt) {
  Migrate(Need::kCopyTurn);
  Settle();
  progress_["b"].percent = 68;
  progress_["c"].percent = 70;
  reachable_.erase("b");
  Pass(Migrations::kTurnLifeMs, reachable_);
  EXPECT_EQ(job().copiers, (Members{"c", "d"}));
  progress_["d"].percent = 66;
  reachable_.insert("b");
  Settle();
  EXPECT_EQ(job().copiers, (Members{"c", "d"}));
  progress_["d"].percent = 3;
  Settle();
  EXPECT_EQ(job().copiers, (Members{"b", "c"}));
}

TEST_F(CoordinatorTest, CopiesThatAreBegunComeFirstEvenTheLeaders) {
  Migrate(Need::kCopyTurn);
  progress_["a"].percent = 1;
  progress_["e"].percent = 1;
  Settle();
  EXPECT_EQ(job().copiers, (Members{"a", "e"}));
}

TEST_F(CoordinatorTest, AReplacedIndexStaysUntilMembersWithoutAVoteHaveItsSuccessor) {
  nonvoters_ = {"f"};
  Build(/*unique=*/false);
  Complete(reachable_);
  const catalog::ReplaceIndex replacement{"d.c", {"x", bson::FromJson(R"({"x": -1})")}};
  job_ = Apply(catalog_, replacement, 0).jobs.back();
  Settle();
  ASSERT_EQ(job().state, JobState::kCommitted);
  EXPECT_FALSE(catalog_.retiring.empty());
  progress_["f"].complete = true;
  coordinator_.OnReport(MakeReport(ViewOf("f")), now_ms_);
  Settle();
  EXPECT_TRUE(catalog_.retiring.empty());
}

}  // namespace
}  // namespace underway::coordinator
