#include "filter/clause_table.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/sort_distinct.h"
#include "collation/collator.h"
#include "expr/arena.h"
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

ClauseTable::ClauseTable(std::span<const Node> clauses, const collation::Collator* collator)
    : collator_(collator) {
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
