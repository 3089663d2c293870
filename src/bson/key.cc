#include "bson/key.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <optional>
#include <span>

#include "bson/decimal.h"
#include "bson/key_tags.h"

namespace underway::bson {
namespace {

// The least tag of each rank, and then one above them all.
constexpr std::array<uint8_t, 18> kRankTags = {
    tag::kMinKey,        tag::kUndefined, tag::kNull,      tag::kNaN,       tag::kString,
    tag::kDocument,      tag::kArray,     tag::kBinary,    tag::kObjectId,  tag::kFalse,
    tag::kEarlyDate,     tag::kTimestamp, tag::kRegex,     tag::kDbPointer, tag::kCode,
    tag::kCodeWithScope, tag::kMaxKey,    tag::kMaxKey + 1};

void Put(auto& out, int byte) { out.push_back(static_cast<char>(byte)); }

void Flip(auto& bytes, size_t from) {
  for (char& byte : std::span(bytes.data(), bytes.size()).subspan(from))
    byte = static_cast<char>(~byte);
}

// `first`, then the low `size` bytes of `bits`, high byte first.
void PutTagged(auto& out, int first, uint64_t bits, int size) {
  const size_t end = out.size() + 1 + size;
  Put(out, first);
  PutBigEndian64(out, bits << (64 - 8 * size));
  out.resize(end);
}

int NumberTag(bool negative, int magnitude_class) {
  return negative ? tag::kZero - magnitude_class : tag::kZero + magnitude_class;
}

// For 1 <= whole < 2^63. The lowest bit tells whether a fraction follows.
void PutWhole(auto& out, bool negative, uint64_t whole, bool fraction) {
  const uint64_t bits = whole << 1 | uint64_t{fraction};
  const int size = (static_cast<int>(std::bit_width(bits)) + 7) / 8;
  PutTagged(out, NumberTag(negative, tag::kBelowOne + size), negative ? ~bits : bits, size);
}

// The exponent of the first digit, then the digits in pairs. All but the last byte are odd.
void PutDigits(auto& out, Decimal decimal) {
  char digits[Decimal::kDigits + 1];
  char* end = fmt::format_to(digits, "{}", decimal.coefficient());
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

[[gnu::noinline]] void PutDecimal(auto& out, Decimal value) {
  if (value.is_nan()) return Put(out, tag::kNaN);
  if (value.is_zero()) return Put(out, tag::kZero);
  const Decimal magnitude = value.Abs();
  bool exact = false;
  const std::optional<int64_t> whole = magnitude.ToInt64(Decimal::Rounding::kTowardZero, &exact);
  if (!PutHead(out, value.is_negative(), whole, !exact)) return;
  const double below = magnitude.ToDouble(Decimal::Rounding::kTowardZero, &exact);
  PutTail(out, value.is_negative(), below, exact ? nullptr : &magnitude);
}

void PutEscaped(auto& out, std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto none_special = [](uint64_t word) {
    return ((word - kOnes * (tag::kEscape + 1)) & ~word & kOnes << 7) == 0;
  };
  size_t plain = 0;
  while (plain + 8 <= text.size() && none_special(Load<uint64_t>(&text[plain]))) plain += 8;
  if (plain > 0) out.append(text.substr(0, plain));
  for (const char byte : text.substr(plain)) {
    const bool special = static_cast<uint8_t>(byte) <= tag::kEscape;
    if (special) Put(out, tag::kEscape);
    Put(out, byte + int{special});
  }
}

void PutString(auto& out, std::string_view text) {
  PutEscaped(out, text);
  Put(out, tag::kEnd);
}

void PutDate(auto& out, int64_t millis) {
  if (millis < 0) return PutTagged(out, tag::kEarlyDate, millis, 8);
  if (millis >> (8 * tag::kDateBytes) != 0) return PutTagged(out, tag::kLateDate, millis, 8);
  PutTagged(out, tag::kDate, millis, tag::kDateBytes);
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

// Never inlined, or flattening WriteKey would unfold the recursion.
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

// Memory that is known to have room.
class Unchecked {
 public:
  explicit Unchecked(char* begin) : begin_(begin) {}

  char* data() const { return begin_; }
  size_t size() const { return size_; }
  void resize(size_t size) { size_ = size; }
  void push_back(char byte) { begin_[size_++] = byte; }
  [[gnu::always_inline]] void append(std::string_view bytes) {
    CopyBytes(begin_ + size_, bytes);
    size_ += bytes.size();
  }

 private:
  char* const begin_;
  size_t size_ = 0;
};

void PutKey(auto& out, Value value, bool descending) {
  const size_t start = out.size();
  PutValue(out, value);
  if (descending) Flip(out, start);
}

}  // namespace

void AppendKey(std::string& out, Value value, bool descending) { PutKey(out, value, descending); }
void AppendKey(ByteBuffer& out, Value value, bool descending) { PutKey(out, value, descending); }

[[gnu::flatten]] char* WriteKey(char* at, Value value, bool descending) {
  Unchecked out(at);
  PutKey(out, value, descending);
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
