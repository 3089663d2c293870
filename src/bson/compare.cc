#include "bson/compare.h"

#include <cmath>
#include <string_view>

#include "bson/decimal.h"

namespace underway::bson {
namespace {

template <class T>
int Order(T a, T b) {
  return int{a > b} - int{a < b};
}

int CompareBytes(std::string_view a, std::string_view b) { return Order(a.compare(b), 0); }

int64_t Integer(Value value) { return value.is(Type::kInt32) ? value.AsInt32() : value.AsInt64(); }

int CompareDoubles(double a, double b) {
  if (std::isnan(a) || std::isnan(b)) return int{std::isnan(b)} - int{std::isnan(a)};
  return Order(a, b);
}

// Neither type holds every value of the other.
int CompareDoubleToInteger(double a, int64_t b) {
  if (std::isnan(a) || a < -0x1p63) return -1;
  if (a >= 0x1p63) return 1;
  const auto whole = static_cast<int64_t>(a);
  return whole != b ? Order(whole, b) : Order(a, static_cast<double>(whole));
}

int CompareDecimalTo(Value a, Value b) {
  const Decimal decimal = Decimal::FromValue(a);
  return b.is(Type::kDouble) ? decimal.CompareTo(b.AsDouble())
                             : decimal.CompareTo(Decimal::FromValue(b));
}

int CompareNumbers(Value a, Value b) {
  if (a.is(Type::kDecimal)) return CompareDecimalTo(a, b);
  if (b.is(Type::kDecimal)) return -CompareDecimalTo(b, a);
  if (a.is(Type::kDouble)) {
    return b.is(Type::kDouble) ? CompareDoubles(a.AsDouble(), b.AsDouble())
                               : CompareDoubleToInteger(a.AsDouble(), Integer(b));
  }
  if (b.is(Type::kDouble)) return -CompareDoubleToInteger(b.AsDouble(), Integer(a));
  return Order(Integer(a), Integer(b));
}

// Field by field: the rank, then the name, then the value.
int CompareFields(View a, View b, bool named) {
  auto left = a.begin();
  auto right = b.begin();
  for (; left != a.end() && right != b.end(); ++left, ++right) {
    int order = Order(RankOf(left->value.type()), RankOf(right->value.type()));
    if (order == 0 && named) order = CompareBytes(left->name, right->name);
    if (order == 0) order = Compare(left->value, right->value);
    if (order != 0) return order;
  }
  return Order(left != a.end(), right != b.end());
}

// Binary values and database pointers: the shorter first, then by what follows the length.
int CompareSized(Value a, Value b) {
  const int order = Order(a.bytes().size(), b.bytes().size());
  return order != 0 ? order : CompareBytes(a.bytes().substr(4), b.bytes().substr(4));
}

int CompareCodeWithScope(Value a, Value b) {
  const CodeWithScope left(a);
  const CodeWithScope right(b);
  const int order = CompareBytes(left.code, right.code);
  return order != 0 ? order : Compare(left.scope, right.scope);
}

}  // namespace

CodeWithScope::CodeWithScope(Value value) {
  const auto size = Load<uint32_t>(value.bytes().data() + 4);
  code = value.bytes().substr(8, size - 1);
  scope = View(value.bytes().substr(8 + size));
}

Rank RankOf(Type type) {
  switch (type) {
    case Type::kMinKey:
      return Rank::kMinKey;
    case Type::kMissing:
    case Type::kUndefined:
      return Rank::kUndefined;
    case Type::kNull:
      return Rank::kNull;
    case Type::kInt32:
    case Type::kInt64:
    case Type::kDouble:
    case Type::kDecimal:
      return Rank::kNumber;
    case Type::kString:
    case Type::kSymbol:
      return Rank::kString;
    case Type::kDocument:
      return Rank::kDocument;
    case Type::kArray:
      return Rank::kArray;
    case Type::kBinary:
      return Rank::kBinary;
    case Type::kObjectId:
      return Rank::kObjectId;
    case Type::kBool:
      return Rank::kBool;
    case Type::kDate:
      return Rank::kDate;
    case Type::kTimestamp:
      return Rank::kTimestamp;
    case Type::kRegex:
      return Rank::kRegex;
    case Type::kDbPointer:
      return Rank::kDbPointer;
    case Type::kCode:
      return Rank::kCode;
    case Type::kCodeWithScope:
      return Rank::kCodeWithScope;
    case Type::kMaxKey:
      return Rank::kMaxKey;
  }
  UNREACHABLE();
}

int Compare(Value a, Value b) {
  const Rank rank = RankOf(a.type());
  if (const Rank other = RankOf(b.type()); rank != other) return Order(rank, other);
  switch (rank) {
    case Rank::kNumber:
      return CompareNumbers(a, b);
    case Rank::kString:
    case Rank::kCode:
      return CompareBytes(a.AsString(), b.AsString());
    case Rank::kDocument:
    case Rank::kArray:
      return CompareFields(a.AsView(), b.AsView(), rank == Rank::kDocument);
    case Rank::kBinary:
    case Rank::kDbPointer:
      return CompareSized(a, b);
    case Rank::kObjectId:
    case Rank::kRegex:
      return CompareBytes(a.bytes(), b.bytes());
    case Rank::kBool:
      return Order(a.AsBool(), b.AsBool());
    case Rank::kDate:
      return Order(a.AsDate(), b.AsDate());
    case Rank::kTimestamp:
      return Order(a.AsTimestamp(), b.AsTimestamp());
    case Rank::kCodeWithScope:
      return CompareCodeWithScope(a, b);
    default:
      return 0;
  }
}

int Compare(View a, View b) { return CompareFields(a, b, /*named=*/true); }

bool IsNaN(Value value) {
  if (value.is(Type::kDouble)) return std::isnan(value.AsDouble());
  return value.is(Type::kDecimal) && Decimal::FromValue(value).is_nan();
}

}  // namespace underway::bson
