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

class Set {
 public:
  explicit Set(const Call& call) : call_(call), reservation_(call.arena()) {}
  Set(const Call& call, Value array, int code) : Set(call) { InsertAll(array, code); }

  // Returns whether it is new.
  bool Insert(Value value) {
    constexpr size_t kNodeBytes = 64;
    call_.arena().Work(1);
    reservation_.Set(members_.size() * kNodeBytes);
    return members_.insert(value).second;
  }
  void InsertAll(Value array, int code) {
    for (const Element& element : call_.ToArray(array, code)) Insert(element.value);
  }
  void KeepOnly(const Set& other) {
    std::erase_if(members_, [&](Value member) { return !other.members_.contains(member); });
  }

  size_t size() const { return members_.size(); }
  bool Includes(const Set& part) const {
    return std::ranges::includes(members_, part.members_, members_.key_comp());
  }

  // Ends the set.
  Value ToArray() {
    Writer result(call_.arena());
    reservation_.Set(0);
    for (; !members_.empty(); members_.erase(members_.begin())) result.Push(*members_.begin());
    return result.FinishArray();
  }

 private:
  const Call& call_;
  Arena::Reservation reservation_;
  std::set<Value, collation::Less> members_{collation::Less{call_.collator()}};
};

Value Union(const Call& call) {
  Set all(call);
  for (size_t i = 0; i < call.size(); ++i) {
    const Value array = call[i];
    if (array.IsNullish()) return Value::Null();
    all.InsertAll(array, 17043);
  }
  return all.ToArray();
}

Value Intersection(const Call& call) {
  Set common(call);
  for (size_t i = 0; i < call.size(); ++i) {
    const Value array = call[i];
    if (array.IsNullish()) return Value::Null();
    i == 0 ? common.InsertAll(array, 17047) : common.KeepOnly(Set(call, array, 17047));
  }
  return common.ToArray();
}

Value Difference(const Call& call) {
  const Value left = call[0];
  const Value right = call[1];
  if (left.IsNullish() || right.IsNullish()) return Value::Null();
  const bson::View elements = call.ToArray(left, 17048);
  Set seen(call, right, 17049);
  Writer result(call.arena());
  for (const Element& element : elements) {
    if (seen.Insert(element.value)) result.Push(element.value);
  }
  return result.FinishArray();
}

Value Equals(const Call& call) {
  const Set first(call, call[0], 17044);
  for (size_t i = 1; i < call.size(); ++i) {
    const Set other(call, call[i], 17044);
    if (other.size() != first.size() || !first.Includes(other)) return Bool(false);
  }
  return Bool(true);
}

Value IsSubset(const Call& call) {
  const Set part(call, call[0], 17046);
  return Bool(Set(call, call[1], 17042).Includes(part));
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
