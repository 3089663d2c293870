// Expressions that treat arrays as sets.
#include <algorithm>
#include <set>

#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/function.h"

namespace underway::expr {
namespace {

using bson::Element;
using bson::Value;
using Set = std::set<Value, bson::ValueLess>;

// What a member costs beyond its own bytes.
constexpr size_t kSetNodeBytes = 64;

void InsertAll(const Call& call, bson::View array, Set& set) {
  for (const Element& element : array) {
    call.arena().Work(1);
    call.arena().CheckRoom(set.size() * kSetNodeBytes);
    set.insert(element.value);
  }
}

Set ToSet(const Call& call, Value array, int code) {
  Set set;
  InsertAll(call, call.ToArray(array, code), set);
  return set;
}

Value ToArray(const Call& call, const Set& set) {
  Writer result(call.arena());
  for (const Value member : set) result.Push(member);
  return result.FinishArray();
}

Value Union(const Call& call) {
  Set all;
  for (size_t i = 0; i < call.size(); ++i) {
    const Value array = call[i];
    if (array.IsNullish()) return Value::Null();
    InsertAll(call, call.ToArray(array, 17043), all);
  }
  return ToArray(call, all);
}

Value Intersection(const Call& call) {
  Set common;
  for (size_t i = 0; i < call.size(); ++i) {
    const Value array = call[i];
    if (array.IsNullish()) return Value::Null();
    Set next = ToSet(call, array, 17047);
    if (i == 0) {
      common = std::move(next);
    } else {
      std::erase_if(common, [&](Value member) { return !next.contains(member); });
    }
  }
  return ToArray(call, common);
}

Value Difference(const Call& call) {
  const Value left = call[0];
  const Value right = call[1];
  if (left.IsNullish() || right.IsNullish()) return Value::Null();
  const bson::View elements = call.ToArray(left, 17048);
  Set seen = ToSet(call, right, 17049);
  Writer result(call.arena());
  for (const Element& element : elements) {
    call.arena().CheckRoom(seen.size() * kSetNodeBytes);
    if (seen.insert(element.value).second) result.Push(element.value);
  }
  return result.FinishArray();
}

bool Includes(const Set& whole, const Set& part) {
  return std::ranges::includes(whole, part, bson::ValueLess());
}

Value Equals(const Call& call) {
  const Set first = ToSet(call, call[0], 17044);
  for (size_t i = 1; i < call.size(); ++i) {
    const Set other = ToSet(call, call[i], 17044);
    if (other.size() != first.size() || !Includes(first, other)) return Bool(false);
  }
  return Bool(true);
}

Value IsSubset(const Call& call) {
  const Set part = ToSet(call, call[0], 17046);
  return Bool(Includes(ToSet(call, call[1], 17042), part));
}

template <bool kDecisive, int kCode>
Value Quantifier(const Call& call) {
  for (const Element& element : call.ToArray(call[0], kCode)) {
    if (bson::IsTruthy(element.value) == kDecisive) return Bool(kDecisive);
  }
  return Bool(!kDecisive);
}

constexpr Function kFunctions[] = {
    {"$setUnion", Union, 0, kAnyNumber},
    {"$setIntersection", Intersection, 0, kAnyNumber},
    {"$setDifference", Difference, 2, 2},
    {"$setEquals", Equals, 2, kAnyNumber},
    {"$setIsSubset", IsSubset, 2, 2},
    {"$anyElementTrue", Quantifier<true, 17041>},
    {"$allElementsTrue", Quantifier<false, 17040>},
};

}  // namespace

std::span<const Function> SetFunctions() { return kFunctions; }

}  // namespace underway::expr
