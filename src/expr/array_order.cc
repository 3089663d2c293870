#include "expr/array_order.h"

#include <algorithm>

#include "bson/fields.h"
#include "collation/collator.h"
#include "expr/arena.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

std::optional<int> ParseDirection(Value value) {
  const int64_t number = bson::ExactInteger(value).value_or(0);
  if (number != 1 && number != -1) return std::nullopt;
  return static_cast<int>(number);
}

Value KeyOf(Value element, const Path& path) {
  if (!path.empty() && !element.is(Type::kDocument)) return Value::Null();
  for (const std::string_view part : path) {
    if (!element.is(Type::kDocument) && !element.is(Type::kArray)) return Value::Null();
    element = element.AsView()[part];
  }
  return OrNull(element);
}

}  // namespace

std::optional<ArrayOrder> ArrayOrder::Parse(Value spec) {
  ArrayOrder order;
  if (const auto direction = ParseDirection(spec)) order.keys_.push_back({{}, *direction});
  for (const auto& [name, value] : spec.is(Type::kDocument) ? spec.AsView() : bson::View()) {
    const auto direction = ParseDirection(value);
    Path path = SplitPath(name);
    if (!direction || std::ranges::count(path, "") != 0) return std::nullopt;
    order.keys_.push_back({std::move(path), *direction});
  }
  if (order.keys_.empty()) return std::nullopt;
  return order;
}

void ArrayOrder::Sort(std::vector<Value>& elements, const collation::Collator* collator) const {
  constexpr size_t kBytesPerTick = 64 << 10;
  constexpr size_t kKeyBytes = 256;
  Operation* const op = Operation::Current();
  size_t work = 0;
  std::ranges::stable_sort(elements, [&](Value a, Value b) {
    for (const auto& [path, direction] : keys_) {
      work += kKeyBytes + a.bytes().size() + b.bytes().size();
      if (work >= kBytesPerTick && op != nullptr) {
        op->Tick(static_cast<int64_t>(std::exchange(work, 0) / kBytesPerTick));
      }
      const int order = collation::Compare(KeyOf(a, path), KeyOf(b, path), collator);
      if (order != 0) return order * direction < 0;
    }
    return false;
  });
}

}  // namespace underway::expr
