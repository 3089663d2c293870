// Evaluates parsed filters.
#include <algorithm>
#include <exception>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/operation.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "collation/collator.h"
#include "expr/arena.h"
#include "filter/clause_table.h"
#include "filter/filter.h"
#include "filter/operands.h"
#include "filter/path.h"
#include "filter/precedence.h"

namespace underway::filter {
namespace {

using bson::Type;
using bson::Value;

template <class Test>
bool Decide(Test test) {
  try {
    return test();
  } catch (const Error& error) {
    if (IsOverload(error)) throw;
    if (const Operation* const op = Operation::Current()) op->Check();
    throw Undecided(error);
  }
}

// The first item for which `test` holds. If there is none, an undecided test leaves all undecided.
template <class Items, class Test>
auto FindDecisive(const Items& items, Test test) {
  std::exception_ptr undecided;
  auto item = items.begin();
  for (; item != items.end(); ++item) {
    try {
      if (test(*item)) return item;
    } catch (const Undecided&) {
      if (!undecided) undecided = std::current_exception();
    }
  }
  if (undecided) std::rethrow_exception(undecided);
  return item;
}

void ChargeBytes(size_t bytes) {
  constexpr size_t kBytesPerTick = 64 << 10;
  thread_local size_t uncharged = 0;
  uncharged += bytes;
  if (uncharged < kBytesPerTick) return;
  const auto ticks = static_cast<int64_t>(std::exchange(uncharged, 0) / kBytesPerTick);
  if (Operation* const op = Operation::Current()) op->Tick(ticks);
}

// As much work as reading this many bytes: one pattern, bit or condition, on one value.
constexpr size_t kTestBytes = 64;

bool MatchesExpression(const expr::Expression& expression, bson::View document) {
  try {
    return Decide([&] { return expression.Test(document); });
  } catch (const Undecided&) {
    if (expression.RulesOut(document)) return false;
    throw;
  }
}

// Values of different ranks never compare, and NaN compares only with itself. MinKey and MaxKey
// are the exceptions: they compare with everything.
bool Compares(const Node& node, Value value) {
  const Op op = node.op;
  const Value operand = node.operand;
  if (!operand.is(Type::kMinKey) && !operand.is(Type::kMaxKey)) {
    if (value.type() != operand.type() && RankOf(value.type()) != RankOf(operand.type())) {
      return false;
    }
    if (op != Op::kEq && IsNaN(value) != IsNaN(operand)) return false;
  }
  const int order = collation::Compare(value, operand, node.collator);
  if (order == 0) return op == Op::kEq || op == Op::kLte || op == Op::kGte;
  return order < 0 ? op == Op::kLt || op == Op::kLte : op == Op::kGt || op == Op::kGte;
}

bool MatchesAnyPattern(const Compiled& compiled, Value value) {
  return std::ranges::any_of(compiled.patterns, [&](const Pattern& pattern) {
    ChargeBytes(kTestBytes);
    if (value.is(Type::kRegex)) {
      return value.RegexPattern() == pattern.text && value.RegexOptions() == pattern.options;
    }
    return RankOf(value.type()) == bson::Rank::kString &&
           Decide([&] { return pattern.regex.Matches(value.AsString()); });
  });
}

bool HasRemainder(const Compiled& compiled, Value value) {
  const std::optional<int64_t> whole = Truncate(value);
  if (!whole) return false;
  // The least integer divided by -1 would overflow.
  return (compiled.number == -1 ? 0 : *whole % compiled.number) == compiled.remainder;
}

bool HasBits(const Node& node, Value value) {
  const std::optional<int64_t> number = bson::ExactInteger(value);
  if (!number && !value.is(Type::kBinary)) return false;
  ChargeBytes(node.compiled->bits.size() * kTestBytes);
  const bool wanted = node.op == Op::kBitsAllSet || node.op == Op::kBitsAnySet;
  const auto is_wanted = [&](uint32_t bit) {
    if (number) return (*number >> std::min(bit, 63U) & 1) == wanted;
    const std::string_view bytes = value.AsBinary();
    return (bit / 8 < bytes.size() && (bytes[bit / 8] >> bit % 8 & 1) != 0) == wanted;
  };
  return node.op == Op::kBitsAllSet || node.op == Op::kBitsAllClear
             ? std::ranges::all_of(node.compiled->bits, is_wanted)
             : std::ranges::any_of(node.compiled->bits, is_wanted);
}

std::optional<size_t> FindElement(const Node& node, Value array) {
  if (!array.is(Type::kArray)) return std::nullopt;
  const Node& child = node.children.front();
  size_t index = 0;
  for (const auto& [name, value] : array.AsView()) {
    if (node.op == Op::kElemMatchValue) {
      ChargeBytes(child.children.size() * kTestBytes);
      if (Accepts(child, value)) return index;
    } else if (value.is(Type::kDocument) || value.is(Type::kArray)) {
      if (Matches(child, value.AsView())) return index;
    }
    ++index;
  }
  return std::nullopt;
}

bool MatchesPath(const Node& node, bson::View document, MatchDetails* details) {
  Charge(document);
  const bool element_match = node.op == Op::kElemMatchObject || node.op == Op::kElemMatchValue;
  std::optional<size_t> element;
  PathWalk walk(
      element_match || node.op == Op::kSize ? Leaf::kWhole : Leaf::kElementsAndWhole,
      [&](Value value) {
        if (!element_match) return Accepts(node, value);
        element = FindElement(node, value);
        return element.has_value();
      },
      Charge);
  if (!walk.Any(document, node.path)) return false;
  if (details != nullptr && (walk.position() || element)) {
    details->array_position = walk.position() ? walk.position() : element;
  }
  return true;
}

template <class Test>
bool Combine(const Node& node, Test test) {
  const bool decisive = node.op != Op::kAnd;
  const auto decides = [&](const Node& child) { return test(child) == decisive; };
  return (FindDecisive(node.children, decides) != node.children.end()) == (node.op == Op::kOr);
}

// A node that fails leaves the details as they were.
bool MatchesAll(const Node& conjunction, bson::View document, MatchDetails& details) {
  const Node* placing = nullptr;
  MatchDetails placed = details;
  const auto fails = [&](const Node& child) {
    MatchDetails found;
    if (!Matches(child, document, &found)) return true;
    if (found.array_position && (placing == nullptr || !Precedes(child, *placing))) {
      placing = &child;
      placed = found;
    }
    return false;
  };
  if (FindDecisive(conjunction.children, fails) != conjunction.children.end()) return false;
  details = placed;
  return true;
}

bool MatchesFirstListed(const Node& list, bson::View document, MatchDetails& details) {
  std::optional<MatchDetails> first;
  for (const Node& child : list.children) {
    MatchDetails found;
    if (!Matches(child, document, &found)) continue;
    if (!first ||
        found.array_position.value_or(SIZE_MAX) < first->array_position.value_or(SIZE_MAX)) {
      first = found;
    }
  }
  if (first) details = *first;
  return first.has_value();
}

}  // namespace

// Thousands of conditions on one large document take seconds, and must obey the request's limits.
void Charge(bson::View document) {
  constexpr size_t kConditionBytes = 1 << 10;
  ChargeBytes(kConditionBytes + document.bytes().size());
}

bool Accepts(const Node& node, Value value) {
  switch (node.op) {
    case Op::kAnd:
    case Op::kOr:
    case Op::kNor:
      return Combine(node, [&](const Node& child) { return Accepts(child, value); });
    case Op::kEq:
    case Op::kLt:
    case Op::kLte:
    case Op::kGt:
    case Op::kGte:
      return Compares(node, expr::OrNull(value));
    case Op::kIn:
      if (std::ranges::binary_search(node.compiled->values, expr::OrNull(value),
                                     collation::Less{node.collator})) {
        return true;
      }
      [[fallthrough]];
    case Op::kRegex:
      return MatchesAnyPattern(*node.compiled, value);
    case Op::kExists:
      return !value.missing();
    case Op::kType:
      return node.compiled->types[static_cast<size_t>(value.type())];
    case Op::kMod:
      return HasRemainder(*node.compiled, value);
    case Op::kBitsAllSet:
    case Op::kBitsAllClear:
    case Op::kBitsAnySet:
    case Op::kBitsAnyClear:
      return HasBits(node, value);
    case Op::kSize:
      return value.is(Type::kArray) &&
             std::cmp_equal(value.AsView().Count(), node.compiled->number);
    case Op::kElemMatchObject:
    case Op::kElemMatchValue:
      return FindElement(node, value).has_value();
    case Op::kExpr:
      break;
  }
  UNREACHABLE();
}

std::optional<size_t> FirstMatch(const Node& disjunction, bson::View document) {
  const auto first_of = [&](const auto& positions) -> std::optional<size_t> {
    const auto found = FindDecisive(
        positions, [&](size_t i) { return Matches(disjunction.children[i], document); });
    return found != positions.end() ? std::optional<size_t>(*found) : std::nullopt;
  };
  return disjunction.compiled ? first_of(disjunction.compiled->clauses->Candidates(document))
                              : first_of(std::views::iota(size_t{0}, disjunction.children.size()));
}

bool Matches(const Node& node, bson::View document, MatchDetails* details) {
  if (node.has_path()) return MatchesPath(node, document, details);
  if (node.op == Op::kExpr) return MatchesExpression(*node.compiled->expression, document);
  if (details != nullptr) {
    if (node.op == Op::kAnd) return MatchesAll(node, document, *details);
    if (ListsValuesOfOnePath(node)) return MatchesFirstListed(node, document, *details);
  }
  if (node.op == Op::kOr) return FirstMatch(node, document).has_value();
  return Combine(node, [&](const Node& child) { return Matches(child, document); });
}

bool HasExpression(const Node& node) {
  return node.op == Op::kExpr || std::ranges::any_of(node.children, HasExpression);
}

bool Filter::Matches(bson::View document, MatchDetails* details) const {
  if (details != nullptr) *details = {};
  return filter::Matches(root_, document, details);
}

}  // namespace underway::filter
