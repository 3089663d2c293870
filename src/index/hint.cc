#include "index/hint.h"

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <utility>

#include "bson/builder.h"
#include "bson/decimal.h"
#include "bson/fields.h"
#include "bson/key.h"

namespace underway::index {
namespace {

using bson::Decimal;
using bson::OwnedValue;
using bson::Type;

// What to make of the value that the key decodes to.
enum class Kind : uint8_t { kAsDecoded, kInt64, kDouble, kDecimal, kMissing, kLost };
constexpr int kKindBits = 3;

Kind KindOfDouble(double value) {
  if (std::isnan(value) || (value == 0 && std::signbit(value))) return Kind::kLost;
  return std::trunc(value) == value ? Kind::kDouble : Kind::kAsDecoded;
}

Kind KindOf(bson::Value value) {
  switch (value.type()) {
    case Type::kMissing:
      return Kind::kMissing;
    case Type::kInt64:
      return std::in_range<int32_t>(value.AsInt64()) ? Kind::kInt64 : Kind::kAsDecoded;
    case Type::kDouble:
      return KindOfDouble(value.AsDouble());
    case Type::kDecimal: {
      const Decimal decimal = Decimal::FromValue(value);
      return decimal.is_finite() && !decimal.is_zero() ? Kind::kDecimal : Kind::kLost;
    }
    case Type::kSymbol:
    case Type::kDocument:
    case Type::kCodeWithScope:
      return Kind::kLost;
    default:
      return Kind::kAsDecoded;
  }
}

OwnedValue Restore(OwnedValue decoded, Kind kind, Reader& hint) {
  const bson::Value value = decoded;
  switch (kind) {
    case Kind::kInt64:
      return OwnedValue::Int64(value.AsInt32());
    case Kind::kDouble:
      if (value.is(Type::kDouble)) return decoded;
      return OwnedValue::Double(static_cast<double>(bson::ExactInteger(value).value()));
    case Kind::kDecimal: {
      const Decimal number = value.is(Type::kDouble) ? Decimal::FromDouble(value.AsDouble())
                                                     : Decimal::FromValue(value);
      return number.Quantize(hint.Fixed<int16_t>()).ToValue();
    }
    case Kind::kMissing:
      return {};
    default:
      return decoded;
  }
}

}  // namespace

void WriteHint(std::span<const Slot> slots, std::string& hint) {
  size_t plain = 0;
  while (plain < slots.size() && slots[plain].order == plain &&
         KindOf(slots[plain].value) == Kind::kAsDecoded) {
    ++plain;
  }
  if (plain == slots.size()) return;
  for (size_t i = 0; i < slots.size(); ++i) {
    const Kind kind = KindOf(slots[i].value);
    if (kind == Kind::kLost) return void(hint = kReadDocument);
    hint.push_back(static_cast<char>(slots[i].order << kKindBits | static_cast<int>(kind)));
    if (kind == Kind::kDecimal) {
      PutFixed(hint, static_cast<int16_t>(Decimal::FromValue(slots[i].value).exponent()));
    }
  }
}

bool Rebuild(std::span<const KeyField> fields, std::string_view key, std::string_view hint,
             std::string& document) {
  if (hint == kSeveralKeys || hint == kReadDocument) return false;
  absl::InlinedVector<std::pair<std::string_view, OwnedValue>, 4> ordered(fields.size());
  Reader reader(hint);
  for (size_t i = 0; i < fields.size(); ++i) {
    const size_t byte = hint.empty() ? i << kKindBits : reader.Fixed<uint8_t>();
    const auto kind = static_cast<Kind>(byte & ((1 << kKindBits) - 1));
    OwnedValue value = Restore(bson::TakeKey(key, fields[i].descending), kind, reader);
    if (kind != Kind::kMissing) ordered.at(byte >> kKindBits) = {fields[i].path, std::move(value)};
  }
  document.clear();
  bson::Builder builder(std::move(document));
  for (const auto& [name, value] : ordered) builder.Add(name, value.value());
  document = builder.FinishBytes();
  return true;
}

}  // namespace underway::index
