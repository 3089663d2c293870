#include "query/shape.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/sort_distinct.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "expr/utf8.h"
#include "filter/filter.h"
#include "index/spec.h"

namespace underway::query {
namespace {

using filter::Node;
using filter::Op;

constexpr size_t kShapesPerThread = 256;
constexpr size_t kMaxTextBytes = 1024;
constexpr size_t kMaxAdvisedFields = 6;
constexpr size_t kMaxAdvisedIndexes = 4;

std::string_view NameOf(Op op) {
  switch (op) {
    case Op::kAnd:
      return "$and";
    case Op::kOr:
      return "$or";
    case Op::kNor:
      return "$nor";
    case Op::kExpr:
      return "$expr";
    case Op::kEq:
      return "$eq";
    case Op::kLt:
      return "$lt";
    case Op::kLte:
      return "$lte";
    case Op::kGt:
      return "$gt";
    case Op::kGte:
      return "$gte";
    case Op::kIn:
      return "$in";
    case Op::kRegex:
      return "$regex";
    case Op::kExists:
      return "$exists";
    case Op::kType:
      return "$type";
    case Op::kMod:
      return "$mod";
    case Op::kBitsAllSet:
      return "$bitsAllSet";
    case Op::kBitsAllClear:
      return "$bitsAllClear";
    case Op::kBitsAnySet:
      return "$bitsAnySet";
    case Op::kBitsAnyClear:
      return "$bitsAnyClear";
    case Op::kSize:
      return "$size";
    case Op::kElemMatchObject:
    case Op::kElemMatchValue:
      return "$elemMatch";
  }
  return {};
}

// Visits a node's children, or for $expr the comparisons that an index could serve.
void ForEachPart(const Node& node, absl::FunctionRef<void(const Node&)> visit) {
  std::ranges::for_each(node.children, visit);
  if (node.op != Op::kExpr) return;
  for (const auto& [path, value, below, equal, above] : node.compiled->expression->Comparisons()) {
    const Op range = below ? (equal ? Op::kLte : Op::kLt) : (equal ? Op::kGte : Op::kGt);
    visit({.op = below || above ? range : Op::kEq, .path = path});
  }
}

uint64_t Hash(const Node& node) {
  const uint64_t own = Checksum(IsText(node) ? "$text" : node.path, static_cast<uint64_t>(node.op));
  if (node.children.empty() && node.op != Op::kExpr) return own;
  absl::InlinedVector<uint64_t, 8> children;
  ForEachPart(node, [&](const Node& child) { children.push_back(Hash(child)); });
  SortDistinct(children);
  return Checksum({reinterpret_cast<const char*>(children.data()), children.size() * sizeof own},
                  own);
}

// Without the braces around it.
std::string Text(const Node& node) {
  if (IsText(node)) return "$text: ?";
  std::set<std::string> children;
  ForEachPart(node, [&](const Node& child) { children.insert(Text(child)); });
  if (node.op == Op::kAnd) return fmt::to_string(fmt::join(children, ", "));
  if (node.op == Op::kOr || node.op == Op::kNor) {
    return fmt::format("{}: [{{{}}}]", NameOf(node.op), fmt::join(children, "}, {"));
  }
  std::string test =
      fmt::format("{}: {}", NameOf(node.op),
                  children.empty() ? "?" : fmt::format("{{{}}}", fmt::join(children, ", ")));
  if (node.path.empty()) return test;
  return fmt::format("{}: {}", node.path, node.op == Op::kEq ? "?" : "{" + test + "}");
}

int DirectionOf(const bson::Element& field) { return index::IsDescending(field.value) ? -1 : 1; }

// The paths on which conditions that must all hold would narrow an index.
struct Paths {
  void Add(const Node& root, const std::string& outer = "") {
    for (const Node& node : root.conjuncts()) {
      const std::string path =
          outer + (outer.empty() || node.path.empty() ? "" : ".") + std::string(node.path);
      if (node.op == Op::kElemMatchObject || node.op == Op::kElemMatchValue ||
          node.op == Op::kExpr) {
        ForEachPart(node, [&](const Node& part) { Add(part, path); });
      } else if (node.op == Op::kEq || node.op == Op::kIn) {
        fixed.insert(path);
      } else if (node.op > Op::kEq && node.op <= Op::kRegex) {
        ranged.insert(path);
      } else if (node.op == Op::kType) {
        vague.insert(path);
      } else if (node.op == Op::kNor && outer.empty()) {
        const Node& negated = node.children.front();
        const bool bounded =
            (negated.op >= Op::kEq && negated.op <= Op::kIn) || negated.op == Op::kExists;
        if (bounded) vague.emplace(negated.path);
      }
    }
  }

  std::set<std::string> fixed, ranged;
  std::set<std::string> vague;  // Held to a type or by a negation, which often leaves out little.
};

std::optional<Advice> AdviceFor(const Paths& paths, bson::View sort) {
  if (paths.fixed.contains("_id")) return std::nullopt;
  bson::Builder key;
  std::set<std::string_view> taken;
  const auto add = [&](std::string_view path, int direction) {
    const bool added = taken.size() < kMaxAdvisedFields && path.size() < kMaxTextBytes &&
                       !path.starts_with('$') && taken.insert(path).second;
    if (added) key.Add(path, direction);
    return added;
  };
  Advice advice;
  for (const std::string& path : paths.fixed) advice.equalities += add(path, 1) ? 1 : 0;
  for (const bson::Element& field : sort)
    advice.sorted += add(field.name, DirectionOf(field)) ? 1 : 0;
  for (const std::string& path : paths.ranged) {
    if (add(path, 1)) break;
  }
  if (taken.empty() && !paths.vague.empty()) add(*paths.vague.begin(), 1);
  advice.key = key.Finish();
  return taken.empty() ? std::nullopt : std::optional(advice);
}

uint64_t HashShape(const Node& filter, bson::View sort) {
  uint64_t hash = Hash(filter);
  for (const bson::Element& field : sort) hash = Checksum(field.name, hash + DirectionOf(field));
  return hash;
}

std::string DescribeShape(const Node& filter, bson::View sort) {
  std::vector<std::string> order;
  for (const bson::Element& field : sort) {
    order.push_back(fmt::format("{}: {}", field.name, DirectionOf(field)));
  }
  std::string text = "{" + Text(filter) + "}";
  if (!order.empty()) text += fmt::format(" sort {{{}}}", fmt::join(order, ", "));
  if (text.size() <= kMaxTextBytes) return text;
  return fmt::format("{}...", expr::Utf8Prefix(text, kMaxTextBytes));
}

std::vector<Advice> Advise(const Node& filter, bson::View sort) {
  if (HasText(filter)) return {};
  Paths paths;
  paths.Add(filter);
  const auto conjuncts = filter.conjuncts();
  const auto disjunction = std::ranges::find(conjuncts, Op::kOr, &Node::op);
  if (!paths.fixed.empty() || !paths.ranged.empty() || disjunction == conjuncts.end()) {
    const std::optional<Advice> advice = AdviceFor(paths, sort);
    return advice ? std::vector{*advice} : std::vector<Advice>();
  }
  std::vector<Advice> all;
  for (const Node& child : disjunction->children) {
    Paths branch;
    branch.Add(child);
    if (branch.fixed.contains("_id")) continue;
    const std::optional<Advice> advice = AdviceFor(branch, {});
    // One branch without an index makes the whole a scan.
    if (!advice) return {};
    if (std::ranges::none_of(all, [&](const Advice& a) { return advice->IsServedBy(a.key); })) {
      all.push_back(*advice);
    }
    if (all.size() > kMaxAdvisedIndexes) return {};
  }
  return all;
}

}  // namespace

bool Advice::IsServedBy(bson::View other) const {
  std::set<std::string_view> fixed, fixed_there;
  std::set<bool> reversed;
  auto there = other.begin();
  size_t place = 0;
  for (auto here = key.view().begin(); here != key.view().end(); ++here, ++there, ++place) {
    if (there == other.end()) return false;
    if (place < equalities) {
      fixed.insert(here->name);
      fixed_there.insert(there->name);
    } else if (here->name != there->name) {
      return false;
    } else if (place < equalities + sorted) {
      reversed.insert(DirectionOf(*here) != DirectionOf(*there));
    }
  }
  return fixed == fixed_there && reversed.size() <= 1;
}

std::shared_ptr<const Shape> Shape::Of(const Node& filter, bson::View sort,
                                       const collation::Collator* collator) {
  thread_local absl::flat_hash_map<uint64_t, std::shared_ptr<const Shape>> met;
  if (met.size() == kShapesPerThread) met.clear();
  const uint64_t hash = HashShape(filter, sort) + reinterpret_cast<uintptr_t>(collator);
  std::shared_ptr<const Shape>& shape = met[hash];
  if (shape) return shape;
  std::string text = DescribeShape(filter, sort);
  if (collator != nullptr) text += " collation " + bson::ToJson(collation::SpecOf(collator));
  return shape = std::make_shared<Shape>(hash, std::move(text), Advise(filter, sort), collator);
}

}  // namespace underway::query
