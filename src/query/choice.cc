#include "query/choice.h"

#include <algorithm>
#include <utility>

#include "query/planner.h"
#include "query/tie_order.h"

namespace underway::query {
namespace {

// The likeliest that needs no sort. One that skips values comes first, as it could not be reordered
// and still skip.
std::optional<size_t> LikeliestModel(const std::vector<Candidate>& candidates, const Goal& goal) {
  auto model = std::ranges::find_if(candidates, &Candidate::distinct_fields);
  if (model == candidates.end()) {
    model = std::ranges::find_if(candidates, [&](const Candidate& c) { return !Sorts(c, goal); });
  }
  if (model == candidates.end()) return std::nullopt;
  return model - candidates.begin();
}

// One that has the stored order, which is added if need be.
size_t StoredModel(std::vector<Candidate>& candidates, const Goal& goal) {
  const auto stored = [&](const Candidate& each) { return HaveSameOrder(&each, nullptr, goal); };
  const size_t model = std::ranges::find_if(candidates, stored) - candidates.begin();
  if (model == candidates.size()) candidates.push_back(NaturalScan(goal));
  return model;
}

bool HasRival(const Candidate& model, const std::vector<Candidate>& candidates, const Goal& goal) {
  return model.distinct_fields == 0 && std::ranges::any_of(candidates, [&](const Candidate& other) {
           return !Sorts(other, goal) && !HaveSameOrder(&model, &other, goal);
         });
}

void MarkReordered(std::vector<Candidate>& candidates, const Candidate* model, const Goal& goal) {
  for (Candidate& candidate : candidates) {
    if (HaveSameOrder(&candidate, model, goal)) continue;
    candidate.reordered = true;
    candidate.distinct_fields = 0;
    if (candidate.covers_sort && !TieOrder(goal, model).IsCoveredBy(candidate.table)) {
      candidate.covers_sort = false;
    }
    for (const bson::Element& field : goal.sort) {
      candidate.covers_sort = candidate.covers_sort && HasField(candidate.table, field.name);
    }
    candidate.covers_output = candidate.covers_output && candidate.covers_sort;
  }
}

}  // namespace

Choice Choose(std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted, bool may_scan,
              SharedState& shared, Operation& op) {
  Choice choice;
  if (goal.ties == Ties::kRepeatable) choice.model = LikeliestModel(candidates, goal);
  if (choice.model && HasRival(candidates[*choice.model], candidates, goal)) {
    choice.winner = RaceForOrder(candidates, *choice.model, goal, wanted, shared, op);
    choice.model = choice.winner.index;
    if (choice.winner.source != nullptr) return choice;
  }
  if (goal.ties == Ties::kStored && goal.sort.empty()) choice.model = StoredModel(candidates, goal);
  if (goal.ties == Ties::kRepeatable) AddUnionsBySize(goal, candidates);
  if (may_scan && MayScanInstead(candidates, goal, wanted)) candidates.push_back(NaturalScan(goal));
  if (goal.ties != Ties::kAny) {
    MarkReordered(candidates, choice.model ? &candidates[*choice.model] : nullptr, goal);
  }
  if (candidates.size() > 1) choice.winner = Race(candidates, goal, wanted, shared, op);
  return choice;
}

}  // namespace underway::query
