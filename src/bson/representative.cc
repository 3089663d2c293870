#include "bson/representative.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace underway::bson {
namespace {

int WidthOf(Type type) {
  constexpr Type kWider[] = {Type::kInt64, Type::kDouble, Type::kDecimal, Type::kSymbol};
  const Type* found = std::ranges::find(kWider, type);
  return found == std::end(kWider) ? -1 : static_cast<int>(found - kWider);
}

bool IsNested(Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

}  // namespace

bool IsPreferred(Value a, Value b) {
  if (a.type() != b.type()) return WidthOf(a.type()) < WidthOf(b.type());
  if (!IsNested(a) || a.Identical(b)) return a.bytes() < b.bytes();
  auto other = b.AsView().begin();
  for (const Element& element : a.AsView()) {
    if (!element.value.Identical(other->value)) return IsPreferred(element.value, other->value);
    ++other;
  }
  return false;
}

bool IsMostPreferred(Value value) {
  if (IsNested(value)) return std::ranges::all_of(value.AsView(), IsMostPreferred, &Element::value);
  if (value.is(Type::kInt64)) return !std::in_range<int32_t>(value.AsInt64());
  if (!value.is(Type::kDouble)) return WidthOf(value.type()) < 0 && !value.is(Type::kCodeWithScope);
  const double number = value.AsDouble();
  return std::abs(number) > 0x1p63 || std::abs(number - std::trunc(number)) > 0;
}

}  // namespace underway::bson
