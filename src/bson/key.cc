#include "bson/key.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <optional>

#include "bson/decimal.h"
#include "bson/key_writer.h"

namespace underway::bson {
namespace {

using namespace key_parts;

// The least tag of each rank, and then one above them all.
constexpr std::array<uint8_t, 18> kRankTags = {
    tag::kMinKey,        tag::kUndefined, tag::kNull,      tag::kNaN,       tag::kString,
    tag::kDocument,      tag::kArray,     tag::kBinary,    tag::kObjectId,  tag::kFalse,
    tag::kEarlyDate,     tag::kTimestamp, tag::kRegex,     tag::kDbPointer, tag::kCode,
    tag::kCodeWithScope, tag::kMaxKey,    tag::kMaxKey + 1};

// The exponent of the first digit, then the digits in pairs. All but the last byte are odd.
void PutDigits(auto& out, Decimal decimal) {
  char digits[Decimal::kDigits + 1];
  const Decimal::Coefficient all = decimal.coefficient();
  char* end = all <= UINT64_MAX ? std::to_chars(digits, std::end(digits), uint64_t(all)).ptr
                                : fmt::format_to(digits, "{}", all);
  const int exponent = decimal.exponent() + static_cast<int>(end - digits) - 1 + tag::kExponentBias;
  Put(out, exponent >> 8);
  Put(out, exponent);
  while (end[-1] == '0') --end;
  if ((end - digits) % 2 != 0) *end++ = '0';
  for (const char* at = digits; at != end; at += 2) {
    Put(out, 2 * (10 * (at[0] - '0') + (at[1] - '0')) + int{at + 2 != end});
  }
}

// Places a magnitude among all others: the greatest double at or below it and, if it is a decimal
// that lies above that double, its digits.
[[gnu::noinline]] void PutTail(auto& out, bool negative, double below,
                               const Decimal* above = nullptr) {
  const size_t start = out.size();
  PutBigEndian64(out, std::bit_cast<uint64_t>(below));
  if (above == nullptr) {
    Put(out, tag::kEnd);
  } else {
    PutDigits(out, *above);
  }
  if (negative) Flip(out, start);
}

// Writes the start of a number that is not zero, and returns whether a tail must follow.
// `whole` is absent from 2^63 on.
bool PutHead(auto& out, bool negative, std::optional<int64_t> whole, bool fraction) {
  if (!whole || *whole == 0) {
    Put(out, NumberTag(negative, whole ? tag::kBelowOne : tag::kHuge));
    return true;
  }
  PutWhole(out, negative, *whole, fraction);
  return fraction;
}

void PutDouble(auto& out, double value) {
  if (std::isnan(value)) return Put(out, tag::kNaN);
  if (value == 0) return Put(out, tag::kZero);
  const double magnitude = std::abs(value);
  std::optional<int64_t> whole;
  if (magnitude < 0x1p63) whole = static_cast<int64_t>(magnitude);
  const bool fraction = whole && static_cast<double>(*whole) != magnitude;
  if (PutHead(out, value < 0, whole, fraction)) PutTail(out, value < 0, magnitude);
}

void PutInteger(auto& out, int64_t value) {
  if (value == 0) return Put(out, tag::kZero);
  if (value == INT64_MIN) return PutDouble(out, -0x1p63);
  PutWhole(out, value < 0, std::abs(value), /*fraction=*/false);
}

// The greatest double at or below a positive decimal, if that is a quotient of two doubles, as any
// amount of money is. The library takes ten times as long.
std::optional<double> QuotientBelow(Decimal value, bool& exact) {
  static constexpr std::array kPowers = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};
  if (!value.is_finite() || value.coefficient() >> 53 != 0) return std::nullopt;
  const auto places = static_cast<size_t>(-value.exponent());
  if (places >= kPowers.size()) return std::nullopt;
  const auto coefficient = static_cast<double>(static_cast<int64_t>(value.coefficient()));
  const double nearest = coefficient / kPowers[places];
  const double excess = std::fma(nearest, kPowers[places], -coefficient);  // Its sign is exact.
  exact = excess == 0;
  return std::bit_cast<double>(std::bit_cast<int64_t>(nearest) - int{excess > 0});
}

[[gnu::noinline]] void PutDecimal(auto& out, Decimal value) {
  if (value.is_nan()) return Put(out, tag::kNaN);
  if (value.is_zero()) return Put(out, tag::kZero);
  const Decimal magnitude = value.Abs();
  bool exact = false;
  std::optional<double> below = QuotientBelow(magnitude, exact);
  bool no_fraction = below && exact && *below == std::trunc(*below);
  const std::optional<int64_t> whole =
      below ? static_cast<int64_t>(*below)
            : magnitude.ToInt64(Decimal::Rounding::kTowardZero, &no_fraction);
  if (!PutHead(out, value.is_negative(), whole, !no_fraction)) return;
  if (!below) below = magnitude.ToDouble(Decimal::Rounding::kTowardZero, &exact);
  PutTail(out, value.is_negative(), *below, exact ? nullptr : &magnitude);
}

// A value that begins with a 4-byte size, by which it orders first.
void PutSized(auto& out, Value value) {
  const auto size = Load<uint32_t>(value.bytes().data());
  if (size < tag::kLongSize) {
    Put(out, static_cast<int>(size));
  } else {
    PutTagged(out, tag::kLongSize, size, 4);
  }
  out.append(value.bytes().substr(4));
}

uint8_t RankTag(Value value) { return kRankTags[static_cast<size_t>(RankOf(value.type()))]; }

void PutValue(auto& out, Value value);

// Never inlined, or flattening WriteAnyKey would unfold the recursion.
[[gnu::noinline]] void PutFields(auto& out, View fields, bool named) {
  for (const Element& field : fields) {
    if (named) {
      Put(out, RankTag(field.value));
      PutString(out, field.name);
    }
    PutValue(out, field.value);
  }
  Put(out, tag::kEnd);
}

// What follows the tag, for the types that have only one.
void PutBody(auto& out, Value value) {
  switch (value.type()) {
    case Type::kString:
    case Type::kSymbol:
    case Type::kCode:
      return PutString(out, value.AsString());
    case Type::kDocument:
    case Type::kArray:
      return PutFields(out, value.AsView(), value.is(Type::kDocument));
    case Type::kBinary:
    case Type::kDbPointer:
      return PutSized(out, value);
    case Type::kObjectId:
      out.append(value.bytes());
      return;
    case Type::kTimestamp:
      return PutBigEndian64(out, value.AsTimestamp());
    case Type::kRegex:
      PutString(out, value.RegexPattern());
      return PutString(out, value.RegexOptions());
    case Type::kCodeWithScope: {
      const CodeWithScope parts(value);
      PutString(out, parts.code);
      return PutFields(out, parts.scope, /*named=*/true);
    }
    default:
      return;
  }
}

void PutValue(auto& out, Value value) {
  switch (value.type()) {
    case Type::kInt32:
      return PutInteger(out, value.AsInt32());
    case Type::kInt64:
      return PutInteger(out, value.AsInt64());
    case Type::kDouble:
      return PutDouble(out, value.AsDouble());
    case Type::kDecimal:
      return PutDecimal(out, Decimal::FromValue(value));
    case Type::kDate:
      return PutDate(out, value.AsDate());
    case Type::kBool:
      return Put(out, value.AsBool() ? tag::kTrue : tag::kFalse);
    case Type::kMissing:
      return Put(out, tag::kNull);
    default:
      Put(out, RankTag(value));
      return PutBody(out, value);
  }
}

void PutKey(auto& out, Value value, bool descending) {
  const size_t start = out.size();
  PutValue(out, value);
  if (descending) Flip(out, start);
}

}  // namespace

void AppendKey(std::string& out, Value value, bool descending) { PutKey(out, value, descending); }
void AppendKey(ByteBuffer& out, Value value, bool descending) { PutKey(out, value, descending); }

[[gnu::flatten]] char* key_parts::WriteAnyKey(char* at, Type type, std::string_view bytes) {
  Unchecked out(at);
  PutValue(out, {type, bytes});
  return at + out.size();
}

std::string Key(Value value) {
  std::string key;
  PutValue(key, value);
  return key;
}

void Invert(std::string& bytes, size_t from) { Flip(bytes, from); }

std::string PrefixEnd(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

std::string RankBegin(Rank rank) {
  return {static_cast<char>(kRankTags[static_cast<size_t>(rank)])};
}

std::string RankEnd(Rank rank) {
  return {static_cast<char>(kRankTags[static_cast<size_t>(rank) + 1])};
}

std::string StringPrefixKey(std::string_view prefix) {
  std::string key = RankBegin(Rank::kString);
  PutEscaped(key, prefix);
  return key;
}

}  // namespace underway::bson
