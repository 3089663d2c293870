// All paths are followed together, as a tree of their parts, by the rules of filter::PathWalk. Each
// keeps a few witnesses of the values that it reaches: if any value passes a condition, one of
// those does.
#include "index/one_pass.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <vector>

#include "bson/compare.h"
#include "filter/filter.h"
#include "filter/path.h"

namespace underway::index {
namespace {

using bson::Type;
using bson::Value;
using filter::Node;
using filter::Op;

std::span<const Value> Listed(const Node& condition) {
  if (condition.op == Op::kIn) return condition.compiled->values;
  return {&condition.operand, condition.op == Op::kEq ? size_t{1} : 0};
}

class Witnesses {
 public:
  void Want(const Node& condition) {
    wanted_ = true;
    for (const Value value : Listed(condition)) equal_.try_emplace(value);
  }

  bool wanted() const { return wanted_; }

  void Offer(Value value) {
    if (!wanted_) return;
    if (const auto listed = equal_.find(value); listed != equal_.end()) listed->second = value;
    const bool nan = bson::IsNaN(value);
    const auto kind = std::ranges::find_if(kinds_, [&](const Kind& each) {
      return each.least.type() == value.type() && each.nan == nan;
    });
    if (kind == kinds_.end()) return kinds_.push_back({value, value, nan});
    if (Compare(value, kind->least) < 0) {
      kind->least = value;
    } else if (Compare(value, kind->greatest) > 0) {
      kind->greatest = value;
    }
  }

  bool Pass(const Node& condition) const {
    const auto at_an_end = [&](const Kind& kind) {
      return Accepts(condition, kind.least) || Accepts(condition, kind.greatest);
    };
    const auto was_met = [&](Value listed) {
      const std::optional<Value>& met = equal_.at(listed);
      return met && Accepts(condition, *met);
    };
    return std::ranges::any_of(kinds_, at_an_end) ||
           std::ranges::any_of(Listed(condition), was_met);
  }

 private:
  // Among these, a comparison passes the values from one end on.
  struct Kind {
    Value least;
    Value greatest;
    bool nan;
  };

  bool wanted_ = false;
  std::vector<Kind> kinds_;
  std::map<Value, std::optional<Value>, bson::ValueLess> equal_;
};

struct Part {
  bool names_position = false;
  absl::flat_hash_map<std::string_view, Part*> next;
  std::map<size_t, Part*> positions;  // Those of `next` that name one.
  Witnesses witnesses;
  size_t documents = 0;  // That were searched for the next parts.
  size_t found = 0;      // In how many of its parent's.
  size_t last_found = 0;
  bool ended = false;  // At a scalar, so the next parts were missing.
};

class Pass {
 public:
  std::vector<bool> Matches(std::span<const Node* const> roots, bson::View document) {
    std::vector<bool> added, answers;
    for (const Node* root : roots) added.push_back(Add(*root));
    InDocument(document, parts_.front());
    OfferMissing(parts_.front());
    for (size_t i = 0; i < roots.size(); ++i) {
      answers.push_back(added[i] ? Decide(*roots[i]) : filter::Matches(*roots[i], document));
    }
    return answers;
  }

 private:
  Part& PartAt(std::string_view path) {
    Part* part = &parts_.front();
    for (std::optional<std::string_view> rest = path; rest;) {
      const auto [name, more] = filter::SplitPath(*rest);
      Part*& next = part->next[name];
      if (next == nullptr) {
        next = &parts_.emplace_back();
        if (const auto position = expr::ParseIndex(name)) {
          part->positions[*position] = next;
          next->names_position = true;
        }
      }
      part = next;
      rest = more;
    }
    return *part;
  }

  bool Add(const Node& node) {
    if (!IsPartialOperator(node)) return false;
    if (node.has_path()) PartAt(node.path).witnesses.Want(node);
    return std::ranges::all_of(node.children, [this](const Node& child) { return Add(child); });
  }

  bool Decide(const Node& node) {
    if (node.has_path()) return PartAt(node.path).witnesses.Pass(node);
    const auto holds = [this](const Node& child) { return Decide(child); };
    return node.op == Op::kAnd ? std::ranges::all_of(node.children, holds)
                               : std::ranges::any_of(node.children, holds);
  }

  void InDocument(bson::View document, Part& parent) {
    ++parent.documents;
    for (const auto& [name, value] : document) {
      const auto next = parent.next.find(name);
      if (next == parent.next.end()) continue;
      Part& part = *next->second;
      // Only the first field of a name counts.
      if (std::exchange(part.last_found, parent.documents) == parent.documents) continue;
      ++part.found;
      if (value.is(Type::kArray) && part.witnesses.wanted()) {
        for (const bson::Element& element : value.AsView()) part.witnesses.Offer(element.value);
      }
      Reach(value, part);
      part.ended |= !value.is(Type::kArray) && !value.is(Type::kDocument);
    }
  }

  void InArray(bson::View array, Part& parent) {
    auto named = parent.positions.begin();
    size_t position = 0;
    for (const auto& [name, value] : array) {
      if (value.is(Type::kDocument)) InDocument(value.AsView(), parent);
      if (named != parent.positions.end() && named->first == position) {
        Reach(value, *(named++)->second);
      }
      ++position;
    }
  }

  void Reach(Value value, Part& part) {
    part.witnesses.Offer(value);
    if (part.next.empty() || (!value.is(Type::kArray) && !value.is(Type::kDocument))) return;
    // A number is both a name and a position, so the routes to one value could double at each.
    if (part.names_position && !entered_.emplace(value.bytes().data(), &part).second) return;
    value.is(Type::kArray) ? InArray(value.AsView(), part) : InDocument(value.AsView(), part);
  }

  // Without recursion, since a path may have thousands of parts.
  static void OfferMissing(Part& root) {
    std::vector<std::pair<Part*, bool>> left = {{&root, false}};
    while (!left.empty()) {
      const auto [part, missing] = left.back();
      left.pop_back();
      if (missing) part->witnesses.Offer(Value());
      for (const auto& [name, next] : part->next) {
        left.emplace_back(next, missing || part->ended || next->found < part->documents);
      }
    }
  }

  std::deque<Part> parts_{1};
  absl::flat_hash_set<std::pair<const char*, const Part*>> entered_;
};

}  // namespace

bool IsPartialOperator(const Node& node) {
  const bool plain_in = node.op == Op::kIn && node.compiled->patterns.empty();
  const bool comparison = node.op >= Op::kEq && node.op <= Op::kGte;
  return plain_in || comparison || node.op == Op::kAnd || node.op == Op::kOr ||
         node.op == Op::kExists || node.op == Op::kType;
}

bool MatchesInOnePass(const filter::Node& root, bson::View document) {
  return Pass().Matches(std::array{&root}, document)[0];
}

std::vector<bool> MatchesInOnePass(std::span<const filter::Node* const> roots,
                                   bson::View document) {
  return Pass().Matches(roots, document);
}

}  // namespace underway::index
