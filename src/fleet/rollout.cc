#include "fleet/rollout.h"

#include <algorithm>

#include "bson/json.h"
#include "fleet/schema_file.h"

namespace underway::fleet {
namespace {

// Gives those namespaces of `to` what they have, or lack, in `from`.
void CopyParts(const Schema& from, const std::set<std::string>& names, Schema& to) {
  for (const std::string& ns : names) {
    to.collections.erase(ns);
    to.views.erase(ns);
    if (const auto found = from.collections.find(ns); found != from.collections.end()) {
      to.collections.insert(*found);
    }
    if (const auto found = from.views.find(ns); found != from.views.end()) to.views.insert(*found);
  }
}

bool Has(const Schema& schema, const std::string& ns, const catalog::IndexSpec& spec) {
  const auto collection = schema.collections.find(ns);
  return collection != schema.collections.end() &&
         std::ranges::any_of(collection->second.indexes,
                             [&](const auto& each) { return SameEntries(each.second.spec, spec); });
}

bool IsOnTrial(const SetState& set) {
  return set.stage == Stage::kClear ? set.busy || set.resumes
                                    : set.stage > Stage::kClear && set.stage < Stage::kDone;
}

Halt WhyHalt(std::span<const SetState> sets, const Rules& rules) {
  const auto any = [&](Stage stage) {
    return std::ranges::count(sets, stage, &SetState::stage) > 0;
  };
  if (any(Stage::kHarmed) || any(Stage::kStopped)) return Halt::kHarm;
  if (sets.front().stage == Stage::kUnreachable) return Halt::kCanaryUnreachable;
  if (any(Stage::kFailed)) return Halt::kFailure;
  if (!rules.past_harm && !StopsInTheWay(sets).empty()) return Halt::kEarlierHarm;
  return any(Stage::kRefused) ? Halt::kObstacle : Halt::kNone;
}

void Admit(std::span<const SetState> sets, size_t width, std::vector<Step>& steps) {
  Goals proven;
  for (const SetState& set : sets) {
    if (set.stage == Stage::kDone) proven.insert(set.goals.begin(), set.goals.end());
  }
  const auto is_new = [&](const SetState& set) {
    return !std::ranges::includes(proven, set.goals);
  };
  size_t on_trial = 0;
  bool trying_new = false;
  for (const SetState& set : sets) {
    if (!IsOnTrial(set) || set.goals.empty()) continue;
    ++on_trial;
    trying_new = trying_new || is_new(set);
  }
  bool queued = false;  // Some earlier set waits.
  for (size_t i = 0; i < sets.size(); ++i) {
    const SetState& set = sets[i];
    if (set.stage != Stage::kClear || set.busy) continue;
    if (!set.resumes && !set.goals.empty()) {
      queued = queued || on_trial >= width || trying_new;
      if (queued) continue;
      ++on_trial;
      trying_new = is_new(set);
    }
    steps[i] = Step::kBegin;
  }
}

// What needs no other set's leave.
Step OwnStep(Stage stage) {
  switch (stage) {
    case Stage::kUnseen:
      return Step::kObserve;
    case Stage::kSeen:
      return Step::kSurvey;
    case Stage::kBegun:
      return Step::kChange;
    case Stage::kChanged:
      return Step::kSoak;
    case Stage::kPassed:
      return Step::kFinish;
    case Stage::kHarmed:
      return Step::kBrake;
    default:
      return Step::kNone;
  }
}

}  // namespace

Assessment Assess(const Wish& wish, const Schema& present, const Trial* earlier) {
  Assessment result{.pending = wish(present)};
  Schema before = present;
  if (earlier != nullptr) {
    result.trial = *earlier;
    CopyParts(FromOwnDocument(bson::FromJson(earlier->before)), earlier->touched, before);
    // What a trial has added was never accepted, so the way back needs no consent.
    for (Change& change : result.pending) {
      if (!change.old || Has(before, change.ns, *change.old)) continue;
      change.loses_uniqueness = change.drops_visible = false;
    }
    result.tried = wish(before);
  }
  std::ranges::copy(result.pending, std::back_inserter(result.tried));
  for (const Change& change : result.tried) {
    result.goals.insert(change.goal);
    if (change.NeedsSoak()) result.suspects.insert(change.goal);
    result.trial.touched.insert(change.ns);
  }
  result.resumes = earlier != nullptr && std::ranges::includes(earlier->goals, result.goals);
  result.trial.goals = result.goals;
  Schema touched;
  CopyParts(before, result.trial.touched, touched);
  result.trial.before = PrintSchema(touched);
  return result;
}

std::vector<Stop> StopsInTheWay(std::span<const SetState> sets) {
  std::vector<Stop> stops;
  for (const SetState& holder : sets) {
    for (const Stop& stop : holder.stops) {
      const auto pursues = [&](const SetState& set) {
        return std::ranges::any_of(stop.goals,
                                   [&](const auto& goal) { return set.goals.contains(goal); });
      };
      if (std::ranges::count(stops, stop.id, &Stop::id) == 0 &&
          std::ranges::any_of(sets, pursues)) {
        stops.push_back(stop);
      }
    }
  }
  return stops;
}

Decision Decide(std::span<const SetState> sets, const Rules& rules) {
  Decision decision{.halt = WhyHalt(sets, rules)};
  // A survey reads every document, so it waits until the canary has shown that it is of any use.
  const bool futile = sets.front().stage == Stage::kUnseen ||
                      decision.halt == Halt::kCanaryUnreachable ||
                      decision.halt == Halt::kEarlierHarm;
  for (const SetState& set : sets) {
    const bool waits = set.busy || (set.stage == Stage::kSeen && futile && !rules.dry_run);
    decision.steps.push_back(waits ? Step::kNone : OwnStep(set.stage));
  }
  const bool surveyed =
      std::ranges::none_of(sets, [](const SetState& set) { return set.stage < Stage::kClear; });
  if (surveyed && decision.halt == Halt::kNone && !rules.dry_run) {
    Admit(sets, rules.width, decision.steps);
  }
  decision.ended = std::ranges::none_of(sets, &SetState::busy) &&
                   std::ranges::count(decision.steps, Step::kNone) == std::ssize(sets);
  return decision;
}

}  // namespace underway::fleet
