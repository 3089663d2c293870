// Comparisons, conditions and $let.
#include <functional>

#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/function.h"

namespace underway::expr {
namespace {

using bson::IsTruthy;
using bson::Value;

int Order(const Call& call) {
  const Value left = call[0];
  return call.Compare(left, call[1]);
}

template <class Relation>
Value Comparison(const Call& call) {
  return Bool(Relation()(Order(call), 0));
}

// $or stops at the first true operand, and $and at the first false one.
template <bool kDecisive>
Value Connective(const Call& call) {
  for (size_t i = 0; i < call.size(); ++i) {
    if (IsTruthy(call[i]) == kDecisive) return Bool(kDecisive);
  }
  return Bool(!kDecisive);
}

Value Cond(const Call& call) { return call[IsTruthy(call[0]) ? 1 : 2]; }

Value IfNull(const Call& call) {
  for (size_t i = 0; i + 1 < call.size(); ++i) {
    const Value value = call[i];
    if (!value.IsNullish()) return value;
  }
  return call[call.size() - 1];
}

Value Switch(const Call& call) {
  const size_t fallback = call.size() - 1;
  for (size_t i = 0; i < fallback; i += 2) {
    if (IsTruthy(call[i])) return call[i + 1];
  }
  if (!call.has(fallback)) Fail(Code{40066}, "no branch of $switch matched, and it has no default");
  return call[fallback];
}

Value Let(const Call& call) {
  const size_t body = call.size() - 1;
  for (size_t i = 0; i < body; ++i) call.Bind(i, call[i]);
  return call[body];
}

constexpr Function kFunctions[] = {
    {"$eq", Comparison<std::equal_to<>>, 2, 2},
    {"$ne", Comparison<std::not_equal_to<>>, 2, 2},
    {"$lt", Comparison<std::less<>>, 2, 2},
    {"$lte", Comparison<std::less_equal<>>, 2, 2},
    {"$gt", Comparison<std::greater<>>, 2, 2},
    {"$gte", Comparison<std::greater_equal<>>, 2, 2},
    {"$cmp", [](const Call& call) { return call.Make(Order(call)); }, 2, 2},
    {"$and", Connective<false>, 0, kAnyNumber},
    {"$or", Connective<true>, 0, kAnyNumber},
    {"$not", [](const Call& call) { return Bool(!IsTruthy(call[0])); }},
    {"$cond", Cond, 3, 3, Syntax::kEither, "if then else"},
    {"$ifNull", IfNull, 2, kAnyNumber},
    Named("$switch", Switch, 1, "branches default"),
    Named("$let", Let, 2, "vars in"),
};

}  // namespace

std::span<const Function> LogicFunctions() { return kFunctions; }

}  // namespace underway::expr
