#include "filter/clause_table.h"

#include <algorithm>
#include <map>
#include <utility>

#include "bson/key.h"
#include "filter/path.h"

namespace underway::filter {
namespace {

// The keys of the only values that `node` accepts. None if it is not such a test.
std::vector<std::string> AcceptedKeys(const Node& node) {
  std::vector<std::string> keys;
  if (node.op == Op::kEq) {
    keys.push_back(bson::Key(node.operand));
  } else if (node.op == Op::kIn && node.compiled->patterns.empty()) {
    for (const bson::Value value : node.compiled->values) keys.push_back(bson::Key(value));
  }
  return keys;
}

// How many clauses test each path for each key.
using Popularity = std::map<std::pair<std::string_view, std::string>, size_t>;

// The equality that the clause shares with fewest others, or null.
const Node* RarestEquality(const Node& clause, const Popularity& popularity) {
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
  return rarest;
}

}  // namespace

ClauseTable::ClauseTable(std::span<const Node> clauses) {
  Popularity popularity;
  for (const Node& clause : clauses) {
    for (const Node& node : clause.conjuncts()) {
      for (std::string& key : AcceptedKeys(node)) ++popularity[{node.path, std::move(key)}];
    }
  }
  for (uint32_t i = 0; i < clauses.size(); ++i) {
    const Node* equality = RarestEquality(clauses[i], popularity);
    if (equality == nullptr) {
      without_equality_.push_back(i);
      continue;
    }
    for (std::string& key : AcceptedKeys(*equality)) {
      by_path_[equality->path][std::move(key)].push_back(i);
    }
  }
}

ClauseTable::Positions ClauseTable::Candidates(bson::View document) const {
  // An array may hold one value many times, and many clauses may want it.
  absl::InlinedVector<const Positions*, 4> lists;
  std::string key;
  for (const auto& [path, by_key] : by_path_) {
    PathWalk(Leaf::kElementsAndWhole, [&, &by_key = by_key](bson::Value value) {
      key.clear();
      bson::AppendKey(key, value.missing() ? bson::Value::Null() : value);
      if (const auto found = by_key.find(key); found != by_key.end()) {
        lists.push_back(&found->second);
      }
      return false;
    }).Any(document, path);
  }
  std::ranges::sort(lists);
  lists.erase(std::unique(lists.begin(), lists.end()), lists.end());
  Positions positions = without_equality_;
  if (lists.empty()) return positions;
  for (const Positions* list : lists) positions.insert(positions.end(), list->begin(), list->end());
  std::ranges::sort(positions);
  positions.erase(std::unique(positions.begin(), positions.end()), positions.end());
  return positions;
}

void AddClauseTables(Node& node) {
  if (node.op == Op::kElemMatchValue) return;
  for (Node& child : node.children) AddClauseTables(child);
  if (node.op != Op::kOr || node.children.size() < ClauseTable::kMinClauses) return;
  node.compiled =
      std::make_shared<Compiled>(Compiled{.clauses = std::make_shared<ClauseTable>(node.children)});
}

}  // namespace underway::filter
