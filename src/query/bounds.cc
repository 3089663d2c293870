#include "query/bounds.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/memory_account.h"
#include "base/operation.h"
#include "bson/key.h"
#include "collation/collator.h"
#include "filter/filter.h"
#include "query/regex_prefix.h"

namespace underway::query {
namespace {

using bson::Rank;
using bson::Type;
using bson::Value;
using filter::Node;
using filter::Op;

enum class Keyed {
  kOnce,            // the document has one value at the path, and it is the key
  kPerElement,      // it may have many
  kOncePerElement,  // so too, but inside an $elemMatch, whose element has only one
  kThisElement,     // inside an $elemMatch on values: the element is the key, even if an array
};

struct Field {
  std::string_view path;
  Keyed keyed;
  Room& room;
  const collation::Collator* collator;
  bool positional = false;
  bool inner_arrays = true;

  bool many() const { return keyed == Keyed::kPerElement || keyed == Keyed::kOncePerElement; }
  Interval Point(Value value) const { return Interval::Point(value, collator); }
  Edge Before(Value value) const { return Edge::Before(value, collator); }
  Edge After(Value value) const { return Edge::After(value, collator); }
  // Whether the keys lie around `operand` as the node compares values with it.
  bool Agrees(const Node& node, Value operand) const {
    return node.collator == collator || !collation::HasString(operand);
  }
};

std::optional<Bounds> Derive(const Node& node, const Field& field);

void AddEquality(Bounds& bounds, Value operand, const Field& field) {
  bounds.intervals.push_back(field.Point(operand));
  if (!field.many()) return;
  // A path that reaches nothing at all also has the key null, yet does not equal null.
  if (operand.is(Type::kNull)) bounds.exact = false;
  if (operand.is(Type::kArray)) {
    const bson::View array = operand.AsView();
    bounds.intervals.push_back(
        field.Point(array.empty() ? Value(Type::kUndefined, "") : array.front().value));
    bounds.exact = false;
  }
}

void AddPatterns(Bounds& bounds, const filter::Compiled& compiled, const Field& field) {
  if (compiled.patterns.empty()) return;
  for (const filter::Pattern& pattern : compiled.patterns) {
    bounds.intervals.push_back(field.collator != nullptr ? Interval::Of(Rank::kString)
                                                         : Interval::StringsBeginning(RegexPrefix(
                                                               pattern.text, pattern.options)));
  }
  bounds.intervals.push_back(Interval::Of(Rank::kRegex));
  bounds.exact = false;
}

// The values that can compare with `operand` at all.
Interval Comparable(Value operand) {
  const Rank rank = RankOf(operand.type());
  if (rank == Rank::kMinKey || rank == Rank::kMaxKey) return Interval::All();
  if (IsNaN(operand)) return Interval::Point(operand);
  Interval interval = Interval::Of(rank);
  // NaN is the least number, and its key is the rank's first byte alone.
  if (rank == Rank::kNumber) interval.begin.key = bson::PrefixEnd(interval.begin.key);
  return interval;
}

bool TakeFor(Value operand, const Field& field) {
  return field.room.Take(1, operand.bytes().size());
}

bool TakeFor(const filter::Compiled& list, const Field& field) {
  const size_t count = list.values.size() + list.patterns.size();
  if (count > kMaxIntervals) return false;
  size_t bytes = 0;
  for (const Value value : list.values) bytes += value.bytes().size();
  for (const filter::Pattern& pattern : list.patterns) bytes += pattern.text.size();
  return field.room.Take(count, bytes);
}

// One range in place of a list that has no room. An array's key may lie outside it.
std::optional<Bounds> SpanBounds(const filter::Compiled& list, const Field& field) {
  if (list.values.empty() || !list.patterns.empty()) return std::nullopt;
  const auto rank = [](Value value) { return RankOf(value.type()); };
  if (field.many() && std::ranges::binary_search(list.values, Rank::kArray, {}, rank)) {
    return std::nullopt;
  }
  if (!TakeFor(list.values.front(), field) || !TakeFor(list.values.back(), field)) {
    return std::nullopt;
  }
  return Bounds{{{field.Before(list.values.front()), field.After(list.values.back())}}};
}

std::optional<Bounds> RangeBounds(Op op, Value operand, const Field& field) {
  // These also compare with a whole array, which has no key.
  if (field.many() &&
      (operand.is(Type::kArray) || operand.is(Type::kMinKey) || operand.is(Type::kMaxKey))) {
    return std::nullopt;
  }
  if (!TakeFor(operand, field)) return std::nullopt;
  Interval range = Comparable(operand);
  (op == Op::kLt || op == Op::kLte ? range.end : range.begin) =
      op == Op::kLt || op == Op::kGte ? field.Before(operand) : field.After(operand);
  Bounds bounds{.exact = !field.many() || !operand.is(Type::kNull)};
  if (range.begin.key < range.end.key) bounds.intervals.push_back(std::move(range));
  return bounds;
}

std::optional<Bounds> TypeBounds(const filter::Compiled& compiled, const Field& field) {
  if (compiled.types[static_cast<size_t>(Type::kArray)]) return std::nullopt;
  if (!field.room.Take(compiled.types.count(), 0)) return std::nullopt;
  Bounds bounds;
  for (size_t code = 0; code < compiled.types.size(); ++code) {
    if (!compiled.types[code]) continue;
    bounds.intervals.push_back(Interval::Of(RankOf(static_cast<Type>(code))));
  }
  Normalize(bounds.intervals);
  return bounds;
}

std::optional<Bounds> LeafBounds(const Node& node, const Field& field) {
  const auto agrees = [&](Value operand) { return field.Agrees(node, operand); };
  if (!(node.op == Op::kIn ? std::ranges::all_of(node.compiled->values, agrees)
                           : agrees(node.operand))) {
    return std::nullopt;
  }
  Bounds bounds{.exact = true};
  switch (node.op) {
    case Op::kEq:
      if (!TakeFor(node.operand, field)) return std::nullopt;
      AddEquality(bounds, node.operand, field);
      break;
    case Op::kIn:
    case Op::kRegex:
      if (!TakeFor(*node.compiled, field)) return SpanBounds(*node.compiled, field);
      bounds.intervals.reserve(node.compiled->values.size());
      for (const Value value : node.compiled->values) AddEquality(bounds, value, field);
      AddPatterns(bounds, *node.compiled, field);
      break;
    case Op::kLt:
    case Op::kLte:
    case Op::kGt:
    case Op::kGte:
      return RangeBounds(node.op, node.operand, field);
    case Op::kType:
      return TypeBounds(*node.compiled, field);
    default:
      return std::nullopt;
  }
  if (bounds.intervals.size() > 1) Normalize(bounds.intervals);
  return bounds;
}

std::optional<Bounds> ElemMatchBounds(const Node& node, const Field& field) {
  if (field.keyed == Keyed::kThisElement || field.positional) return std::nullopt;
  std::optional<Bounds> bounds;
  if (node.op == Op::kElemMatchValue) {
    if (node.path == field.path) {
      bounds = Derive(node.children.front(), {"", Keyed::kThisElement, field.room, field.collator});
    }
  } else if (field.path.starts_with(node.path) &&
             field.path.substr(node.path.size()).starts_with('.')) {
    const std::string_view inner = field.path.substr(node.path.size() + 1);
    bounds = Derive(node.children.front(),
                    {inner, field.inner_arrays ? Keyed::kPerElement : Keyed::kOncePerElement,
                     field.room, field.collator});
  }
  if (bounds) bounds->exact = false;
  return bounds;
}

std::optional<Bounds> AndBounds(const Node& node, const Field& field) {
  std::optional<Bounds> all;
  const size_t count = std::min(node.children.size(), kMaxConjuncts);
  bool exact = !field.many() && count == node.children.size();
  for (const Node& child : std::span(node.children).first(count)) {
    std::optional<Bounds> one = Derive(child, field);
    exact = exact && one && one->exact;
    if (!one) continue;
    if (all && field.keyed != Keyed::kPerElement) {
      all->intervals = Intersect(all->intervals, one->intervals);
    } else if (!all || LooksNarrower(one->intervals, all->intervals)) {
      all = std::move(one);
    }
  }
  if (all) all->exact = exact;
  return all;
}

std::optional<Bounds> OrBounds(const Node& node, const Field& field) {
  Bounds any{.exact = true};
  for (const Node& child : node.children) {
    std::optional<Bounds> one = Derive(child, field);
    if (!one) return std::nullopt;
    any.exact = any.exact && one->exact;
    std::ranges::move(one->intervals, std::back_inserter(any.intervals));
  }
  Normalize(any.intervals);
  return any;
}

std::optional<Bounds> NotBounds(const Node& negated, const Field& field) {
  if (field.many()) return std::nullopt;
  if (negated.op == Op::kExists && negated.path == field.path) {
    if (!TakeFor(Value::Null(), field)) return std::nullopt;
    return Bounds{{Interval::Point(Value::Null())}};
  }
  const std::optional<Bounds> bounds = Derive(negated, field);
  if (!bounds || !bounds->exact) return std::nullopt;
  return Bounds{Complement(bounds->intervals), true};
}

// An expression's path gives one value, which is the key unless it is an array or missing. Missing
// lies just below null, and has its key.
std::optional<Bounds> ComparisonBounds(const Node& node,
                                       std::span<const expr::Expression::Comparison> comparisons,
                                       const Field& field) {
  std::optional<Bounds> bounds;
  for (const auto& [path, value, below, equal, above] : comparisons) {
    if (path != field.path || value.IsNullish() || value.is(Type::kMinKey)) continue;
    if (!field.Agrees(node, value) || !TakeFor(value, field)) continue;
    Intervals allowed = {field.Point(value)};
    if (below) allowed = {{Edge::Lowest(), equal ? field.After(value) : field.Before(value)}};
    if (above) allowed = {{equal ? field.Before(value) : field.After(value), Edge::Highest()}};
    Normalize(allowed);
    bounds = Bounds{bounds ? Intersect(bounds->intervals, allowed) : std::move(allowed)};
  }
  return bounds;
}

std::optional<Bounds> DisjunctionBounds(const Node& node,
                                        const expr::Expression::Disjunction& branches,
                                        const Field& field) {
  Bounds any;
  for (const auto& branch : branches) {
    std::optional<Bounds> one = ComparisonBounds(node, branch, field);
    if (!one) return std::nullopt;
    std::ranges::move(one->intervals, std::back_inserter(any.intervals));
  }
  Normalize(any.intervals);
  return any;
}

std::optional<Bounds> ExprBounds(const Node& node, const Field& field) {
  const expr::Expression& expression = *node.compiled->expression;
  std::optional<Bounds> bounds = ComparisonBounds(node, expression.Comparisons(), field);
  for (const expr::Expression::Disjunction& branches : expression.Disjunctions()) {
    std::optional<Bounds> any = DisjunctionBounds(node, branches, field);
    if (any)
      bounds =
          Bounds{bounds ? Intersect(bounds->intervals, any->intervals) : std::move(any->intervals)};
  }
  if (bounds && field.many() && !Intersect(bounds->intervals, {Interval::Of(Rank::kArray)}).empty())
    bounds.reset();
  return bounds;
}

std::optional<Bounds> Derive(const Node& node, const Field& field) {
  if (!node.gives_bounds) return std::nullopt;
  switch (node.op) {
    case Op::kAnd:
      return AndBounds(node, field);
    case Op::kOr:
      return OrBounds(node, field);
    case Op::kNor:
      return NotBounds(node.children.front(), field);
    case Op::kExpr:
      return ExprBounds(node, field);
    case Op::kElemMatchObject:
    case Op::kElemMatchValue:
      return ElemMatchBounds(node, field);
    default:
      return node.path == field.path ? LeafBounds(node, field) : std::nullopt;
  }
}

// Two tests of one path are offered the same values, so it is enough to compare what they accept.
bool LeafImplies(const Node& given, const Node& wanted) {
  if (!given.has_path() || !wanted.has_path() || given.path != wanted.path) return false;
  if (wanted.op == Op::kExists) return !filter::Accepts(given, Value());
  if (given.op == Op::kType && wanted.op == Op::kType) {
    return (given.compiled->types & ~wanted.compiled->types).none();
  }
  Room room;
  const Field field{given.path, Keyed::kThisElement, room,
                    wanted.collator != nullptr ? wanted.collator : given.collator};
  const std::optional<Bounds> narrow = LeafBounds(given, field);
  const std::optional<Bounds> wide = LeafBounds(wanted, field);
  return narrow && wide && wide->exact && IsSubset(narrow->intervals, wide->intervals);
}

}  // namespace

bool Room::Take(size_t count, size_t bytes) {
  constexpr size_t kAlwaysBytes = 16 << 10;
  constexpr size_t kTightBytes = 10'000 * sizeof(Interval);
  // A candidate is charged a few times what it takes here.
  constexpr size_t kShares = 8;
  const size_t taken = taken_ + count * sizeof(Interval) + 2 * bytes;
  if (taken > kMaxIntervals * sizeof(Interval)) return false;
  if (Operation* const op = Operation::Current(); op != nullptr && taken > kAlwaysBytes) {
    const MemoryAccount& account = *op->memory();
    if (account.bytes() + kShares * taken > MemoryAccount::kMaxBytes) return false;
    if (taken > kTightBytes) {
      if (shrinks_ && account.IsTight()) return false;
      op->Tick(static_cast<int64_t>(count));
    }
  }
  taken_ = taken;
  return true;
}

std::optional<Bounds> BoundsOf(const Node& node, const index::KeyField& field, bool multikey,
                               Room& room, const collation::Collator* collator, bool inner_arrays) {
  const Keyed keyed = multikey ? Keyed::kPerElement : Keyed::kOnce;
  Room left = room;
  std::optional<Bounds> bounds =
      Derive(node, {field.path, keyed, left, collator, field.positional, inner_arrays});
  // A filter also tries a position as a name in each element, and may so reach a missing value
  // that has no key.
  if (bounds && multikey && field.positional && ContainsNull(bounds->intervals)) bounds.reset();
  if (bounds) room = left;
  return bounds;
}

bool LooksNarrower(const Intervals& a, const Intervals& b) {
  return AllPoints(a) && (!AllPoints(b) || a.size() < b.size());
}

bool IsPlainEquality(const Node& node) {
  constexpr size_t kMostOperandBytes = 200;
  const Value value = node.operand;
  return node.op == Op::kEq && value.bytes().size() <= kMostOperandBytes &&
         (value.IsNumber() || value.is(Type::kString) || value.is(Type::kObjectId) ||
          value.is(Type::kBinary) || value.is(Type::kBool) || value.is(Type::kDate));
}

bool ContainsNull(const Intervals& intervals) {
  return Contains(intervals, bson::Key(Value::Null()));
}

bool Implies(const Node& given, const Node& wanted) {
  const auto implied = [&](const Node& part) { return Implies(given, part); };
  const auto implies = [&](const Node& part) { return Implies(part, wanted); };
  if (wanted.op == Op::kAnd) return std::ranges::all_of(wanted.children, implied);
  if (given.op == Op::kOr) return std::ranges::all_of(given.children, implies);
  if (wanted.op == Op::kOr) return std::ranges::any_of(wanted.children, implied);
  if (given.op == Op::kAnd) return std::ranges::any_of(given.children, implies);
  return LeafImplies(given, wanted);
}

}  // namespace underway::query
