#include "query/planner.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "index/spec.h"
#include "query/cost.h"

namespace underway::query {
namespace {

using bson::Type;
using filter::Node;

// Of a long $all. Each takes a cursor in the race.
constexpr size_t kMaxRivalConjuncts = 16 * kMaxConjuncts;
constexpr size_t kMostCombinationsPerBranch = 8;
constexpr size_t kMaxUnionBranches = 10'000;
constexpr size_t kMaxMergedBranches = 16;  // Each holds a document.

bool IsAtMostOne(const Candidate& candidate) {
  if (std::ranges::any_of(candidate.bounds, &Intervals::empty)) return true;
  const store::IndexView* index = candidate.table.index();
  return (index == nullptr || index->definition->spec.unique) && candidate.only_points() &&
         std::ranges::all_of(candidate.bounds, OnePoint);
}

// Greater is better.
auto Merit(const Candidate& c) {
  const size_t conditions = std::max<size_t>(std::popcount(c.narrows_scan), c.narrowed_fields);
  return std::tuple(IsAtMostOne(c), conditions, c.ordered, c.disjunction == nullptr,
                    std::popcount(c.narrows_reads), c.covers_output, c.exact,
                    c.table.kind() == Table::Kind::kDocuments, -c.table.fields().size());
}

std::span<const index::KeyField> NarrowedFields(const Candidate& scan) {
  return scan.table.fields().first(scan.narrowed_fields);
}

// One conjunct, such as an $expr, an $elemMatch or a $or, can narrow two scans by different fields.
bool NarrowsEveryFieldOf(const Candidate& better, const Candidate& other) {
  const store::IndexView* index = better.table.index();
  const index::PartialFilter* spec = index != nullptr ? index->generator->partial() : nullptr;
  const auto partial = spec != nullptr ? spec->Parsed() : nullptr;
  const auto narrows = [&](std::string_view path) {
    return std::ranges::count(NarrowedFields(better), path, &index::KeyField::path) != 0 ||
           (partial != nullptr &&
            std::ranges::count(partial->root().conjuncts(), path, &Node::path) != 0);
  };
  return std::ranges::all_of(ScansOf(other), [&](const Candidate& scan) {
    return std::ranges::all_of(NarrowedFields(scan), narrows, &index::KeyField::path);
  });
}

// A $or of compound keys bounds each field by a list, and the scan then visits every combination.
bool Multiplies(const Candidate& scan, const Candidate& branches) {
  double combinations = 1;
  for (const Intervals& set : scan.bounds) combinations *= static_cast<double>(set.size());
  return branches.disjunction != nullptr && !scan.exact &&
         combinations >= static_cast<double>(kMostCombinationsPerBranch * branches.branches.size());
}

// Given that `better` has the greater merit.
bool Dominates(const Candidate& better, const Candidate& other) {
  // One scan's bounds take in every combination of those of the branches.
  const bool merges = other.disjunction != nullptr && other.ordered;
  const bool reads_less =
      merges ? !better.exact
             : other.narrows_scan != 0 && ((other.narrows_reads & ~better.narrows_reads) != 0 ||
                                           (other.covers_output && !better.covers_output));
  return IsAtMostOne(better) ||
         ((other.narrows_scan & ~better.narrows_scan) == 0 && (better.ordered || !other.ordered) &&
          !reads_less && !Multiplies(better, other) && NarrowsEveryFieldOf(better, other));
}

// No shape tells how few entries a candidate has, so one goes only if another is as good for sure.
void Prune(std::vector<Candidate>& candidates) {
  for (size_t kept = 0; kept < candidates.size();) {
    const auto rest = candidates.begin() + static_cast<ptrdiff_t>(kept++);
    const auto best = std::ranges::max_element(rest, candidates.end(), {}, Merit);
    if (best != rest) std::iter_swap(rest, best);
    const auto dominated = [&](const Candidate& other) { return Dominates(*rest, other); };
    candidates.erase(std::remove_if(rest + 1, candidates.end(), dominated), candidates.end());
  }
}

// Only one condition on an array can bound a scan, and any may be the rare one, as in a $all.
void AddRivals(const Goal& goal, std::vector<Candidate>& candidates) {
  for (size_t i = 0, pruned = candidates.size(); i < pruned; ++i) {
    uint64_t tried = 0;
    uint64_t next = IsAtMostOne(candidates[i]) ? 0 : candidates[i].rivalled;
    while (next != 0) {
      if (Operation* const op = Operation::Current()) op->Tick(std::ssize(goal.conjuncts) / 8);
      tried |= next;
      std::optional<Candidate> rival = ConsiderWithout(candidates[i].table, goal, tried);
      if (!rival) break;
      next = rival->rivalled;
      candidates.push_back(std::move(*rival));
    }
  }
}

// A union's branches are not raced. So this is the first scan, unless sizes plainly favour another.
Candidate& Smallest(const Goal& goal, std::vector<Candidate>& scans) {
  Candidate* smallest = &scans.front();
  if (scans.size() == 1) return *smallest;
  double to_beat = EstimatedCost(*smallest, goal, 0) / 2 - kBlockCost;
  for (size_t i = 1; i < scans.size() && to_beat > 0; ++i) {
    if (const double cost = EstimatedCost(scans[i], goal, 0); cost < to_beat) {
      smallest = &scans[i];
      to_beat = cost;
    }
  }
  return *smallest;
}

std::vector<Candidate> ListScans(const Goal& goal) {
  std::vector<Candidate> candidates;
  const auto add = [&](const Table& table) {
    std::optional<Candidate> candidate = Consider(table, goal, false);
    if (!candidate) return;
    const bool sorts = !goal.sort.empty() && !candidate->ordered;
    candidates.push_back(std::move(*candidate));
    if (!sorts || table.index() == nullptr || !table.any_multikey()) return;
    if (auto ordered = ConsiderForOrder(table, goal)) candidates.push_back(std::move(*ordered));
  };
  const Table documents = Table::Documents(*goal.collection);
  add(documents);
  if (documents.clustered()) add(Table::ById(*goal.collection));
  for (const store::IndexView& index : goal.collection->ReadyIndexes()) {
    if (!index.definition->spec.hidden) add(Table::Index(index));
  }
  return candidates;
}

// Only so many conjuncts give one candidate its bounds, so each further group takes its turn at the
// front. The bits of those candidates then compare only among themselves.
void AddLaterGroups(const Goal& goal, std::vector<Candidate>& candidates) {
  const size_t end = std::min(goal.conjuncts.size(), kMaxRivalConjuncts);
  if (end <= kMaxConjuncts || IsAtMostOne(candidates.front())) return;
  Goal later = goal;
  for (size_t first = kMaxConjuncts; first < end; first += kMaxConjuncts) {
    std::ranges::rotate(later.conjuncts, later.conjuncts.begin() + kMaxConjuncts);
    const uint64_t own = (uint64_t{1} << std::min(end - first, kMaxConjuncts)) - 1;
    std::vector<Candidate> scans = ListScans(later);
    Prune(scans);
    AddRivals(later, scans);
    for (Candidate& scan : scans) {
      if ((scan.narrows_scan & own) != 0) candidates.push_back(std::move(scan));
    }
  }
}

std::optional<Candidate> PlanUnion(const Goal& goal, size_t conjunct, bool ordered);

// The best scan that is narrowed by one of the first `own` conjuncts, or else the branches of a $or
// among those. None if there is neither.
std::vector<Candidate> PlanClause(const Goal& part, size_t own, Candidate& whole) {
  std::vector<Candidate> scans = ListScans(part);
  std::erase_if(scans, [&](const Candidate& scan) {
    return (scan.narrows_scan & ((uint64_t{1} << own) - 1)) == 0 || scan.ordered != whole.ordered;
  });
  if (scans.empty()) {
    for (size_t i = 0; i < own; ++i) {
      std::optional<Candidate> inner = PlanUnion(part, i, whole.ordered);
      if (!inner) continue;
      whole.has_other_branches = whole.has_other_branches || inner->has_other_branches;
      return std::move(inner->branches);
    }
    return scans;
  }
  Prune(scans);
  if (!whole.ordered) AddRivals(part, scans);
  whole.has_other_branches = whole.has_other_branches || scans.size() > 1;
  Candidate& best = part.ties == Ties::kRepeatable ? scans.front() : Smallest(part, scans);
  if (&best != &scans.front()) scans.front() = std::move(best);
  scans.resize(1);
  return scans;
}

// Each branch of an `ordered` one gives the goal's order.
std::optional<Candidate> PlanUnion(const Goal& goal, size_t conjunct, bool ordered) {
  const Node& node = *goal.conjuncts[conjunct];
  const size_t most = ordered ? kMaxMergedBranches : kMaxUnionBranches;
  if (node.op != filter::Op::kOr || node.children.size() > most) return std::nullopt;
  Candidate whole{.narrows_scan = uint64_t{1} << conjunct,
                  .ordered = ordered,
                  .disjunction = &node,
                  .merged_with = goal.collator};
  if (ordered) whole.merged_by = goal.sort;
  size_t all_branches = 0;  // Each $or is planned in turn, so they share the limit.
  for (const Node* each : goal.conjuncts) {
    if (each->op == filter::Op::kOr && each->children.size() <= most)
      all_branches += each->children.size();
  }
  const size_t copied_bytes = all_branches * goal.filter_bytes;
  const bool with_rest = copied_bytes <= kMaxCopiedFilterBytes;
  for (size_t i = 0; i < node.children.size(); ++i) {
    if (Operation* const op = Operation::Current()) {
      constexpr size_t kBoundBytesPerTick = 256;
      const size_t bytes = with_rest ? goal.filter_bytes : goal.filter_bytes / all_branches;
      op->Tick(static_cast<int64_t>((goal.collection->ReadyIndexes().size() + 1) * bytes /
                                    kBoundBytesPerTick));
    }
    Goal part{.collection = goal.collection,
              .filter_bytes = std::min(copied_bytes, kMaxCopiedFilterBytes),
              .sort = whole.merged_by,
              .ties = goal.ties,
              .collator = goal.collator};
    for (const Node& own : node.children[i].conjuncts()) part.conjuncts.push_back(&own);
    const size_t own = std::min(part.conjuncts.size(), kMaxConjuncts);
    if (with_rest)
      std::ranges::remove_copy(goal.conjuncts, std::back_inserter(part.conjuncts), &node);
    std::vector<Candidate> branches = PlanClause(part, own, whole);
    if (branches.empty() || whole.branches.size() + branches.size() > most) return std::nullopt;
    for (Candidate& branch : branches) {
      branch.exact = branch.exact && with_rest;
      branch.covers_filter = false;  // It is the whole filter that runs, not only this branch.
      branch.clauses.push_back({&node, i});
      whole.branches.push_back(std::move(branch));
    }
  }
  return whole;
}

// A merge reads ahead in each branch, where an expression might fail past the last result.
bool MayMergeBranches(const Goal& goal) {
  return !goal.sort.empty() && std::ranges::none_of(goal.conjuncts, [](const Node* node) {
    return HasExpression(*node);
  });
}

bool Names(bson::Value hint, std::string_view name, bson::View key) {
  return hint.is(Type::kString) ? hint.AsString() == name
                                : index::SameKeyPattern(hint.AsView(), key);
}

// Nothing if the index is still building, is unfinished on this member, or leaves out documents
// that the filter may match.
std::optional<Candidate> FollowHint(const Goal& goal, bson::Value hint) {
  static const bson::Document id_key = bson::Builder().Add("_id", 1).Finish();
  if (!hint.is(Type::kString) && !hint.is(Type::kDocument)) {
    Fail(Code::kFailedToParse, "a hint must be a string or an object");
  }
  if (hint.is(Type::kDocument) && hint.AsView().front().name == "$natural") {
    CheckNatural(hint.AsView().front().value);
    return NaturalScan(goal);
  }
  const bool has_own_id_index =
      goal.collator != nullptr && goal.collator == goal.collection->definition().collator;
  if (!has_own_id_index && Names(hint, "_id_", id_key)) {
    return Consider(Table::ById(*goal.collection), goal, true);
  }
  const auto named = [&](const catalog::Index& index) {
    return !index.spec.hidden && Names(hint, index.spec.name, index.spec.key);
  };
  if (std::ranges::none_of(goal.collection->definition().indexes, named)) {
    Fail(Code::kBadValue, "hint provided does not correspond to an existing index: {}",
         bson::ToJson(hint));
  }
  for (const store::IndexView& index : goal.collection->ReadyIndexes()) {
    if (!named(*index.definition)) continue;
    if (auto candidate = Consider(Table::Index(index), goal, true)) return candidate;
  }
  return std::nullopt;
}

}  // namespace

void AddUnionsBySize(const Goal& goal, std::vector<Candidate>& candidates) {
  const auto same = [](const Candidate& a, const Candidate& b) {
    return a.table.kind() == b.table.kind() && a.table.index() == b.table.index() &&
           a.narrows_reads == b.narrows_reads;
  };
  for (size_t i = 0; i < std::min(goal.conjuncts.size(), kMaxConjuncts); ++i) {
    if (goal.conjuncts[i]->op != filter::Op::kOr) continue;
    const auto listed = std::ranges::find(candidates, goal.conjuncts[i], &Candidate::disjunction);
    if (listed != candidates.end() && !listed->has_other_branches) continue;
    Goal by_size = goal;
    by_size.ties = Ties::kAny;
    std::optional<Candidate> other = PlanUnion(by_size, i, /*ordered=*/false);
    const auto does_as_well = [&](const Candidate& each) {
      return each.disjunction != nullptr ? std::ranges::equal(each.branches, other->branches, same)
                                         : Merit(each) >= Merit(*other) && Dominates(each, *other);
    };
    if (other && other->has_other_branches && std::ranges::none_of(candidates, does_as_well)) {
      candidates.push_back(std::move(*other));
    }
  }
}

void CheckHintHasAllMatches(const Goal& goal, bson::Value hint) {
  const auto ready = goal.collection->ReadyIndexes();
  for (const catalog::Index& index : goal.collection->definition().indexes) {
    if (index.spec.hidden || !Names(hint, index.spec.name, index.spec.key)) continue;
    if (!index.spec.sparse && !index.spec.partial_filter) continue;
    const index::KeyGenerator generator(index.spec);
    const store::IndexView unfinished{
        .definition = &index, .multikey = UINT32_MAX, .generator = &generator};
    const auto view =
        std::ranges::find(ready, index.id, [](const auto& each) { return each.definition->id; });
    if (!Consider(Table::Index(view != ready.end() ? *view : unfinished), goal, true)) {
      Fail(Code::kBadValue,
           "the hinted index {} may lack documents that this write matches; remove the hint, or "
           "add the index's condition to the filter",
           index.spec.name);
    }
  }
}

void CheckNatural(bson::Value direction) {
  const int64_t sign = bson::ExactInteger(direction).value_or(0);
  if (sign == -1) {
    Fail(Code::kBadValue,
         "$natural: -1 is not supported, since documents are not kept in order of insertion; sort "
         "by _id or by a field that holds the time");
  }
  if (sign != 1) Fail(Code::kBadValue, "$natural must be 1");
}

Candidate NaturalScan(const Goal& goal) {
  return {.table = Table::Documents(*goal.collection), .exact = goal.conjuncts.empty()};
}

std::vector<Candidate> ListCandidates(const Goal& goal, bson::Value hint) {
  std::vector<Candidate> candidates;
  if (HasHint(hint)) {
    if (auto hinted = FollowHint(goal, hint)) {
      candidates.push_back(std::move(*hinted));
      return candidates;
    }
  }
  candidates = ListScans(goal);
  for (size_t i = 0; i < std::min(goal.conjuncts.size(), kMaxConjuncts); ++i) {
    std::optional<Candidate> found = PlanUnion(goal, i, /*ordered=*/false);
    if (!found) continue;
    candidates.push_back(std::move(*found));
    if (!MayMergeBranches(goal)) continue;
    if (auto merged = PlanUnion(goal, i, /*ordered=*/true))
      candidates.push_back(std::move(*merged));
  }
  if (candidates.empty()) candidates.push_back(NaturalScan(goal));
  if (candidates.size() > 1) Prune(candidates);
  AddRivals(goal, candidates);
  AddLaterGroups(goal, candidates);
  return candidates;
}

}  // namespace underway::query
