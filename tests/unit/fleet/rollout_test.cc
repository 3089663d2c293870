// Runs the shipped decisions against model sets, with interruptions and sets out of reach.
#include "fleet/rollout.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <random>

#include "fleet/schema_file.h"

namespace underway::fleet {
namespace {

using testing::ElementsAre;
using Kind = Change::Kind;

// An index on each of these fields. That on `bad` does harm while it is visible, and one on `twice`
// meets an obstacle.
Schema WithIndexes(const std::set<std::string>& fields) {
  std::string list;
  for (const std::string& field : fields)
    list += fmt::format(R"({{"name": "{0}", "key": {{"{0}": 1}}}},)", field);
  return ParseSchema(fmt::format(R"({{"collections": {{"a.b": {{"indexes": [{}]}}}}}})", list));
}

struct ModelSet {
  std::map<std::string, Index>& indexes() { return schema.collections["a.b"].indexes; }
  bool Shows(const std::string& name) {
    return indexes().contains(name) && !indexes()[name].spec.hidden;
  }

  void Make(const Change& change) {
    if (change.index) {
      indexes()[change.index->name] = {*change.index};
    } else if (change.kind == Kind::kHide && change.old) {
      indexes().at(change.old->name).spec.hidden = true;
    } else if (change.old) {
      EXPECT_FALSE(Shows(change.old->name)) << "dropped without being hidden";
      indexes().erase(change.old->name);
    }
  }

  Schema schema;
  std::optional<Trial> trial;
  std::vector<Stop> stops;
  bool reachable = true;
};

class Simulation {
 public:
  Simulation(uint32_t seed, const Schema& start) : random_(seed), sets(2 + random_() % 7, {start}) {
    rules.width = 1 + random_() % sets.size();
  }

  bool Chance(int percent) { return static_cast<int>(random_() % 100) < percent; }

  // One run, in which each act on a set may be its last. Returns whether it succeeded.
  bool Run(const Schema& wanted, int interruption_percent) {
    wish_ = [&](const Schema& present) { return Diff(wanted, present); };
    states_.assign(sets.size(), {});
    work_.assign(sets.size(), {});
    acts = 0;
    for (Decision decision = Decide(states_, rules); !decision.ended;
         decision = Decide(states_, rules)) {
      if (Chance(interruption_percent)) return false;
      const size_t i = random_() % sets.size();
      if (states_[i].busy) {
        Continue(i);
      } else if (decision.steps[i] != Step::kNone) {
        EXPECT_TRUE(decision.steps[i] != Step::kBegin || decision.halt == Halt::kNone);
        states_[i].busy = true;
        Plan(i, decision.steps[i]);
      }
    }
    halt = Decide(states_, rules).halt;
    return std::ranges::count(states_, Stage::kDone, &SetState::stage) == std::ssize(sets);
  }

  size_t Showing(const std::string& name) {
    return std::ranges::count_if(sets, [&](ModelSet& set) { return set.Shows(name); });
  }
  size_t OnTrial() const {
    return std::ranges::count_if(sets, [](const ModelSet& set) { return set.trial.has_value(); });
  }

 private:
  struct Work {
    Assessment assessment;
    std::deque<std::function<void()>> acts;
    Stage outcome = Stage::kUnseen;
  };

  // As fleet/runner.cc does.
  void Plan(size_t i, Step step) {
    ModelSet& set = sets[i];
    Work& work = work_[i];
    const Assessment& seen = work.assessment;
    const auto make = [&](const Changes& changes, bool drops) {
      for (const Change& change : changes) {
        if ((change.kind == Kind::kDrop) == drops)
          work.acts.emplace_back([&set, change] { set.Make(change); });
      }
    };
    if (!set.reachable) {
      work.outcome = Stage::kUnreachable;
    } else if (step == Step::kObserve) {
      work.assessment = Assess(wish_, set.schema, set.trial ? &*set.trial : nullptr);
      work.outcome = Stage::kSeen;
    } else if (step == Step::kSurvey) {
      const auto blocked = [&](const Change& change) {
        return change.index && change.index->name == "twice" && &set == &sets.back();
      };
      work.outcome = std::ranges::any_of(seen.pending, blocked) ? Stage::kRefused : Stage::kClear;
    } else if (step == Step::kBegin) {
      if (!seen.goals.empty() || set.trial) work.acts.emplace_back([&] { set.trial = seen.trial; });
      work.outcome = Stage::kBegun;
    } else if (step == Step::kChange) {
      make(seen.pending, false);
      work.outcome = Stage::kChanged;
    } else if (step == Step::kSoak) {
      work.outcome = !seen.suspects.empty() && set.Shows("bad") ? Stage::kHarmed : Stage::kPassed;
    } else if (step == Step::kFinish) {
      make(seen.pending, true);
      if (set.trial) work.acts.emplace_back([&] { set.trial.reset(); });
      work.outcome = Stage::kDone;
    } else {
      make(Undo(seen.tried), false);
      for (ModelSet* holder : {&sets.front(), &set}) {
        work.acts.emplace_back(
            [holder, &seen] { holder->stops.push_back({.goals = seen.suspects}); });
      }
      work.outcome = Stage::kStopped;
    }
  }

  void Continue(size_t i) {
    Work& work = work_[i];
    if (work.acts.empty()) {
      states_[i] = {work.outcome, false, work.assessment.resumes, work.assessment.goals,
                    sets[i].stops};
      return;
    }
    work.acts.front()();
    work.acts.pop_front();
    ++acts;
    EXPECT_TRUE(sets.front().reachable);
    check();
  }

  std::mt19937 random_;
  Wish wish_;
  std::vector<SetState> states_;
  std::vector<Work> work_;

 public:
  std::vector<ModelSet> sets;
  Rules rules;
  std::function<void()> check = [] {};  // After each act.
  int acts = 0;                         // Of the last run.
  Halt halt = Halt::kNone;
};

constexpr uint32_t kSeeds = 150;

void RunWithFaults(Simulation& fleet, const Schema& wanted) {
  for (int run = 0; run < 6; ++run) {
    for (ModelSet& set : fleet.sets) set.reachable = fleet.Chance(85);
    fleet.Run(wanted, 2);
  }
  for (ModelSet& set : fleet.sets) set.reachable = true;
}

TEST(Rollout, AGoodChangeReachesEverySetThroughFaults) {
  const Schema wanted = WithIndexes({"kept", "new"});
  for (uint32_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Simulation fleet(seed, WithIndexes({"kept", "old"}));
    fleet.check = [&] {
      const auto passed = [](ModelSet& set) { return set.Shows("new") && !set.trial; };
      const auto in_reach = [](const ModelSet& set) { return set.reachable && set.trial; };
      if (std::ranges::none_of(fleet.sets, passed)) {
        EXPECT_LE(fleet.OnTrial(), 1);
      }
      // A set that was away in its trial may come back to a full wave.
      if (seed % 2 == 0) {
        EXPECT_LE(std::ranges::count_if(fleet.sets, in_reach), fleet.rules.width);
      }
    };
    if (seed % 2 == 0) {
      for (int run = 0; run < 6; ++run) fleet.Run(wanted, 2);
    } else {
      RunWithFaults(fleet, wanted);
    }
    ASSERT_TRUE(fleet.Run(wanted, 0));
    for (ModelSet& set : fleet.sets) EXPECT_THAT(Diff(wanted, set.schema), testing::IsEmpty());
    EXPECT_EQ(fleet.OnTrial(), 0);
    ASSERT_TRUE(fleet.Run(wanted, 0));
    EXPECT_EQ(fleet.acts, 0);
  }
}

TEST(Rollout, HarmNeverPassesTheCanaryAndThePreviousFileUndoesIt) {
  const Schema previous = WithIndexes({"old"}), harmful = WithIndexes({"bad", "new"});
  for (uint32_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Simulation fleet(seed, previous);
    fleet.check = [&] {
      for (ModelSet& set : std::span(fleet.sets).subspan(1))
        EXPECT_FALSE(set.indexes().contains("bad"));
      for (ModelSet& set : fleet.sets) EXPECT_TRUE(set.indexes().contains("old"));
    };
    RunWithFaults(fleet, harmful);
    if (seed % 2 == 0) {  // Otherwise the way back begins wherever the faults have left it.
      EXPECT_FALSE(fleet.Run(harmful, 0));
      EXPECT_EQ(fleet.Showing("bad"), 0);
      EXPECT_EQ(fleet.Showing("old"), fleet.sets.size());
      EXPECT_FALSE(fleet.Run(harmful, 0));
      EXPECT_EQ(fleet.halt, Halt::kEarlierHarm);
      EXPECT_EQ(fleet.acts, 0);
    }
    RunWithFaults(fleet, previous);
    ASSERT_TRUE(fleet.Run(previous, 0));
    for (ModelSet& set : fleet.sets) EXPECT_THAT(Diff(previous, set.schema), testing::IsEmpty());
    EXPECT_EQ(fleet.OnTrial(), 0);
  }
}

TEST(Rollout, WhatTheCanaryHasAlreadyIsTriedOnOneOtherSet) {
  for (uint32_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Simulation fleet(seed, WithIndexes({}));
    fleet.sets.front().schema = WithIndexes({"bad"});
    fleet.check = [&] { EXPECT_LE(fleet.Showing("bad"), 2); };
    EXPECT_FALSE(fleet.Run(WithIndexes({"bad"}), 0));
    fleet.sets[1].reachable = false;  // The canary knows of its harm too.
    fleet.Run(WithIndexes({"bad"}), 0);
    EXPECT_EQ(fleet.acts, 0);
  }
}

TEST(Rollout, AnObstacleOnTheLastSetOrADryRunChangesNone) {
  for (uint32_t seed = 0; seed < kSeeds; ++seed) {
    Simulation fleet(seed, WithIndexes({}));
    fleet.rules.dry_run = seed % 2 == 0;
    EXPECT_FALSE(fleet.Run(WithIndexes({fleet.rules.dry_run ? "new" : "twice"}), 0));
    EXPECT_EQ(fleet.acts, 0) << seed;
  }
}

TEST(Rollout, TheCanaryGoesAloneAndThenAWave) {
  std::vector<SetState> sets(4, {.stage = Stage::kClear, .goals = {"index"}});
  constexpr Step kBegin = Step::kBegin, kNone = Step::kNone;
  EXPECT_THAT(Decide(sets, {3}).steps, ElementsAre(kBegin, kNone, kNone, kNone));
  sets[0].stage = Stage::kDone;
  EXPECT_THAT(Decide(sets, {2}).steps, ElementsAre(kNone, kBegin, kBegin, kNone));
  EXPECT_THAT(Decide(sets, {3}).steps, ElementsAre(kNone, kBegin, kBegin, kBegin));
  sets[1].stage = Stage::kUnreachable;
  EXPECT_THAT(Decide(sets, {2}).steps, ElementsAre(kNone, kNone, kBegin, kBegin));
  sets[1].stage = Stage::kFailed;
  EXPECT_TRUE(Decide(sets, {2}).ended);
}

TEST(Rollout, TheWayBackFromATrialNeedsNoConsent) {
  const Schema previous = WithIndexes({}), changed = WithIndexes({"new"});
  const Trial trial =
      Assess([&](const Schema& present) { return Diff(changed, present); }, previous, nullptr)
          .trial;
  const Wish back = [&](const Schema& present) { return Diff(previous, present); };
  EXPECT_TRUE(std::ranges::any_of(Assess(back, changed, nullptr).pending, &Change::drops_visible));
  EXPECT_FALSE(std::ranges::any_of(Assess(back, changed, &trial).pending, &Change::drops_visible));
}

}  // namespace
}  // namespace underway::fleet
