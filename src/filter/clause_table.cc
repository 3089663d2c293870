#include "filter/clause_table.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "base/sort_distinct.h"
#include "collation/collator.h"
#include "expr/arena.h"
#include "filter/filter.h"
#include "filter/operands.h"
#include "filter/path.h"

namespace underway::filter {
namespace {

// The keys of the only values that `node` accepts. None if it is not such a test.
std::vector<std::string> AcceptedKeys(const Node& node) {
  std::vector<std::string> keys;
  if (node.op == Op::kEq) {
    keys.push_back(collation::Key(node.operand, node.collator));
  } else if (node.op == Op::kIn && node.compiled->patterns.empty()) {
    for (const bson::Value value : node.compiled->values)
      keys.push_back(collation::Key(value, node.collator));
  }
  return keys;
}

// How many clauses test each path for each key.
using Popularity = std::map<std::pair<std::string_view, std::string>, size_t>;

// The equality that the clause shares with fewest others, or null, and how many clauses have it.
std::pair<const Node*, size_t> RarestEquality(const Node& clause, const Popularity& popularity) {
  const Node* rarest = nullptr;
  size_t least = SIZE_MAX;
  for (const Node& node : clause.conjuncts()) {
    size_t sharers = 0;
    for (std::string& key : AcceptedKeys(node)) {
      sharers += popularity.at({node.path, std::move(key)});
    }
    if (sharers == 0 || sharers >= least) continue;
    rarest = &node;
    least = sharers;
  }
  return {rarest, least};
}

bool IsLowerBound(const Node& node) { return node.op == Op::kGt || node.op == Op::kGte; }
bool IsUpperBound(const Node& node) { return node.op == Op::kLt || node.op == Op::kLte; }

using Comparison = expr::Expression::Comparison;
using Paths = std::set<std::string>;

// An expression's path gives a value of such a type only if it meets no array. A filter's path then
// reaches the same value.
bool IsPlain(bson::Value value) {
  return !value.IsNullish() && !value.is(bson::Type::kArray) && !value.is(bson::Type::kMinKey);
}

// Adds a kIn if all the branches equate one path with plain values.
void AddListed(const expr::Expression::Disjunction& branches, const collation::Collator* collator,
               Paths& paths, Node& out) {
  Compiled list;
  for (const std::vector<Comparison>& branch : branches) {
    if (branch.empty()) return;
    const auto& [path, value, below, equal, above] = branch.front();
    if (below || above || !IsPlain(value) || path != branches.front().front().path) return;
    list.values.push_back(value);
  }
  if (branches.empty()) return;
  SortValues(list, collator);
  out.children.push_back({.op = Op::kIn,
                          .path = *paths.insert(branches.front().front().path).first,
                          .compiled = std::make_shared<Compiled>(std::move(list)),
                          .collator = collator});
}

// Adds the ends of the first range that lies within one plain type.
void AddEnds(std::span<const Comparison> all, Paths& paths, Node& out) {
  for (size_t i = 1; i < all.size(); ++i) {
    const Comparison& low = all[all[i].above ? i : i - 1];
    const Comparison& high = all[all[i].above ? i - 1 : i];
    if (!low.above || !high.below || low.path != high.path || !IsPlain(low.value) ||
        RankOf(low.value.type()) != RankOf(high.value.type())) {
      continue;
    }
    const std::string_view path = *paths.insert(low.path).first;
    out.children.push_back({.op = Op::kGte, .path = path, .operand = low.value});
    out.children.push_back({.op = Op::kLte, .path = path, .operand = high.value});
    return;
  }
}

// Conditions on paths that hold wherever a clause's expressions do. They borrow from `paths`.
Node ImpliedBy(const Node& clause, Paths& paths) {
  Node implied;
  std::vector<Comparison> all;
  for (const Node& node : clause.conjuncts()) {
    if (node.op != Op::kExpr || IsText(node)) continue;
    for (Comparison& each : node.compiled->expression->Comparisons()) {
      AddListed({{all.emplace_back(std::move(each))}}, node.collator, paths, implied);
    }
    for (const auto& branches : node.compiled->expression->Disjunctions()) {
      AddListed(branches, node.collator, paths, implied);
    }
  }
  AddEnds(all, paths, implied);
  return implied;
}

// All that a comparison at `path` is offered.
absl::InlinedVector<bson::Value, 4> ValuesAt(bson::View document, std::string_view path) {
  absl::InlinedVector<bson::Value, 4> values;
  bool missed = false;  // Once is enough: a path can miss more often than a document has bytes.
  const auto keep = [&](bson::Value value) {
    if (!value.missing() || !std::exchange(missed, true)) values.push_back(expr::OrNull(value));
    return false;
  };
  PathWalk(Leaf::kElementsAndWhole, keep, Charge).Any(document, path);
  return values;
}

}  // namespace

ClauseTable::ClauseTable(std::span<const Node> written, const collation::Collator* collator)
    : collator_(collator) {
  std::deque<Node> implied;
  std::vector<std::reference_wrapper<const Node>> clauses(written.begin(), written.end());
  for (auto& clause : clauses) {
    if (std::ranges::all_of(clause.get().conjuncts(), HasExpression)) {
      clause = implied.emplace_back(ImpliedBy(clause, paths_));
    }
  }
  Popularity popularity;
  for (const Node& clause : clauses) {
    for (const Node& node : clause.conjuncts()) {
      for (std::string& key : AcceptedKeys(node)) ++popularity[{node.path, std::move(key)}];
    }
  }
  for (uint32_t i = 0; i < clauses.size(); ++i) {
    const auto [equality, sharers] = RarestEquality(clauses[i], popularity);
    if (sharers >= kMinClauses && AddRange(clauses[i], i)) continue;
    if (equality == nullptr) {
      others_.push_back(i);
      continue;
    }
    for (std::string& key : AcceptedKeys(*equality)) {
      equalities_[equality->path][std::move(key)].push_back(i);
    }
  }
  const collation::Less less{collator};
  for (auto& [path, ranges] : ranges_) {
    std::ranges::sort(ranges, less, &Range::low);
    bson::Value highest = ranges.front().high;
    for (Range& range : ranges) {
      range.highest_so_far = highest = std::max(highest, range.high, less);
    }
  }
}

bool ClauseTable::AddRange(const Node& clause, uint32_t position) {
  const std::span<const Node> nodes = clause.conjuncts();
  for (size_t i = 1; i < nodes.size(); ++i) {
    const auto [low, high] = IsLowerBound(nodes[i]) ? std::pair(&nodes[i], &nodes[i - 1])
                                                    : std::pair(&nodes[i - 1], &nodes[i]);
    if (IsLowerBound(*low) && IsUpperBound(*high) && low->path == high->path) {
      ranges_[low->path].push_back({low->operand, high->operand, position});
      return true;
    }
  }
  return false;
}

void ClauseTable::FindEqualities(bson::View document, Positions& found) const {
  // An array may hold one value many times, and many clauses may want it.
  absl::InlinedVector<const Positions*, 4> lists;
  std::string key;
  for (const auto& [path, by_key] : equalities_) {
    for (const bson::Value value : ValuesAt(document, path)) {
      key.clear();
      collation::AppendKey(key, value, collator_);
      if (const auto list = by_key.find(key); list != by_key.end()) lists.push_back(&list->second);
    }
  }
  SortDistinct(lists);
  for (const Positions* list : lists) found.insert(found.end(), list->begin(), list->end());
}

// One element of an array may pass the lower bound, and another the upper.
void ClauseTable::FindRanges(bson::View document, Positions& found) const {
  const collation::Less less{collator_};
  for (const auto& [path, ranges] : ranges_) {
    const auto values = ValuesAt(document, path);
    if (values.empty()) continue;
    const auto [least, greatest] = std::ranges::minmax(values, less);
    auto range = std::ranges::upper_bound(ranges, greatest, less, &Range::low);
    while (range != ranges.begin() && !less(std::prev(range)->highest_so_far, least)) {
      --range;
      if (!less(range->high, least)) found.push_back(range->position);
    }
  }
}

ClauseTable::Positions ClauseTable::Candidates(bson::View document) const {
  Positions positions = others_;
  FindEqualities(document, positions);
  FindRanges(document, positions);
  if (positions.size() > others_.size()) SortDistinct(positions);
  return positions;
}

void AddClauseTables(Node& node, const collation::Collator* collator) {
  if (node.op == Op::kElemMatchValue) return;
  for (Node& child : node.children) AddClauseTables(child, collator);
  if (node.op != Op::kOr || node.children.size() < ClauseTable::kMinClauses) return;
  node.compiled = std::make_shared<Compiled>(
      Compiled{.clauses = std::make_shared<ClauseTable>(node.children, collator)});
}

}  // namespace underway::filter
