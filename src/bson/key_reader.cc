// Reads keys back: finds where one ends, and recovers a value that has it.
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <utility>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/decimal.h"
#include "bson/key.h"
#include "bson/key_tags.h"

namespace underway::bson {
namespace {

constexpr size_t kObjectIdBytes = 12;

[[noreturn]] void Malformed() { Fail(Code::kDataCorruptionDetected, "a stored key is malformed"); }

bool IsNumberTag(int first) { return std::abs(first - tag::kZero) <= tag::kHuge; }

OwnedValue SmallestInteger(int64_t value) {
  return std::in_range<int32_t>(value) ? OwnedValue::Int32(static_cast<int32_t>(value))
                                       : OwnedValue::Int64(value);
}

OwnedValue Text(Type type, std::string_view text) {
  return {type, std::string(OwnedValue::String(text).value().bytes())};
}

// The parts of a number's magnitude, as far as its key has them.
struct Magnitude {
  uint64_t whole = 0;
  bool has_tail = false;
  double below = 0;
  Decimal::Coefficient digits = 0;  // 0 if the magnitude is `below` itself
  int exponent = 0;                 // of the last digit
};

class KeyReader {
 public:
  KeyReader(std::string_view bytes, bool descending) : rest_(bytes), flip_(descending ? 0xff : 0) {}

  size_t left() const { return rest_.size(); }

  void Skip() {
    const uint8_t first = Byte();
    if (IsNumberTag(first)) return void(ReadMagnitude(first));
    switch (first) {
      case tag::kRegex:
        TakeEscaped();
        [[fallthrough]];
      case tag::kString:
      case tag::kCode:
        return void(TakeEscaped());
      case tag::kCodeWithScope:
        TakeEscaped();
        [[fallthrough]];
      case tag::kDocument:
      case tag::kArray:
        return SkipFields(first != tag::kArray);
      case tag::kBinary:
      case tag::kDbPointer:
        return void(Take(ReadSize() + BytesBeyondSize(first)));
      default:
        return void(Take(FixedSize(first)));
    }
  }

  // Of an ascending key only.
  OwnedValue Read() {
    const uint8_t first = Byte();
    if (IsNumberTag(first)) return ReadNumber(first);
    switch (first) {
      case tag::kString:
        return OwnedValue::String(ReadString());
      case tag::kCode:
        return Text(Type::kCode, ReadString());
      case tag::kDocument:
        return {Type::kDocument, ReadFields(/*named=*/true)};
      case tag::kArray:
        return {Type::kArray, ReadFields(/*named=*/false)};
      case tag::kBinary:
      case tag::kDbPointer:
        return ReadSized(first);
      case tag::kRegex: {
        std::string bytes = ReadString() + '\0';
        return {Type::kRegex, bytes + ReadString() + '\0'};
      }
      case tag::kCodeWithScope:
        return ReadCodeWithScope();
      default:
        return ReadFixed(first);
    }
  }

 private:
  static size_t FixedSize(uint8_t first) {
    switch (first) {
      case tag::kMinKey:
      case tag::kUndefined:
      case tag::kNull:
      case tag::kNaN:
      case tag::kFalse:
      case tag::kTrue:
      case tag::kMaxKey:
        return 0;
      case tag::kDate:
        return tag::kDateBytes;
      case tag::kEarlyDate:
      case tag::kLateDate:
      case tag::kTimestamp:
        return 8;
      case tag::kObjectId:
        return kObjectIdBytes;
      default:
        Malformed();
    }
  }

  // A binary value's subtype, or a pointer's id.
  static size_t BytesBeyondSize(uint8_t first) {
    return first == tag::kBinary ? 1 : kObjectIdBytes;
  }

  std::string_view Take(size_t size) {
    if (size > rest_.size()) Malformed();
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  uint8_t Byte() { return static_cast<uint8_t>(Take(1)[0]) ^ flip_; }

  uint64_t BigEndian(size_t size) {
    uint64_t value = 0;
    for (const char byte : Take(size)) value = value << 8 | (static_cast<uint8_t>(byte) ^ flip_);
    return value;
  }

  bool TakeEnd() {
    if (rest_.empty() || (static_cast<uint8_t>(rest_[0]) ^ flip_) != tag::kEnd) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::string_view TakeEscaped() {
    const std::string_view text = Take(rest_.find(static_cast<char>(tag::kEnd ^ flip_)));
    rest_.remove_prefix(1);
    return text;
  }

  size_t ReadSize() {
    const uint8_t size = Byte();
    return size == tag::kLongSize ? BigEndian(4) : size;
  }

  void SkipFields(bool named) {
    while (!TakeEnd()) {
      if (named) TakeEscaped();  // the rank, which is never kEnd, and the name
      Skip();
    }
  }

  Magnitude ReadMagnitude(uint8_t first) {
    Magnitude magnitude;
    const int magnitude_class = std::abs(first - tag::kZero);
    if (magnitude_class == 0) return magnitude;
    const uint8_t outer_flip = flip_;
    if (first < tag::kZero) flip_ = ~flip_;
    magnitude.has_tail = true;
    if (magnitude_class != tag::kBelowOne && magnitude_class != tag::kHuge) {
      const uint64_t bits = BigEndian(magnitude_class - tag::kBelowOne);
      magnitude.whole = bits >> 1;
      magnitude.has_tail = (bits & 1) != 0;
    }
    if (magnitude.has_tail) ReadTail(magnitude);
    flip_ = outer_flip;
    return magnitude;
  }

  void ReadTail(Magnitude& magnitude) {
    magnitude.below = std::bit_cast<double>(BigEndian(8));
    if (TakeEnd()) return;
    magnitude.exponent = static_cast<int>(BigEndian(2)) - tag::kExponentBias + 1;
    for (bool more = true; more; magnitude.exponent -= 2) {
      const uint8_t pair = Byte();
      magnitude.digits = magnitude.digits * 100 + pair / 2;
      more = pair % 2 != 0;
    }
  }

  OwnedValue ReadNumber(uint8_t first) {
    const bool negative = first < tag::kZero;
    auto [whole, has_tail, below, digits, exponent] = ReadMagnitude(first);
    if (!has_tail) return SmallestInteger(static_cast<int64_t>(negative ? -whole : whole));
    if (digits == 0 && negative && below == 0x1p63) return OwnedValue::Int64(INT64_MIN);
    if (digits == 0) return OwnedValue::Double(negative ? -below : below);
    for (; digits % 10 == 0; digits /= 10) ++exponent;
    for (; exponent > Decimal::kMaxExponent; --exponent) digits *= 10;
    return Decimal::FromParts(negative, digits, exponent).ToValue();
  }

  std::string ReadString() {
    const std::string_view escaped = TakeEscaped();
    std::string text;
    for (size_t i = 0; i < escaped.size(); ++i) {
      const bool escape = escaped[i] == tag::kEscape && i + 1 < escaped.size();
      text.push_back(escape ? static_cast<char>(escaped[++i] - 1) : escaped[i]);
    }
    return text;
  }

  std::string ReadFields(bool named) {
    Builder fields;
    while (!TakeEnd()) {
      if (named) {
        Take(1);
        const std::string name = ReadString();
        fields.Add(name, Read().value());
      } else {
        fields.Push(Read().value());
      }
    }
    return fields.FinishBytes();
  }

  OwnedValue ReadSized(uint8_t first) {
    const size_t size = ReadSize();
    std::string bytes;
    PutFixed(bytes, static_cast<uint32_t>(size));
    bytes.append(Take(size + BytesBeyondSize(first)));
    return {first == tag::kBinary ? Type::kBinary : Type::kDbPointer, std::move(bytes)};
  }

  OwnedValue ReadCodeWithScope() {
    std::string bytes(4, '\0');
    bytes += OwnedValue::String(ReadString()).value().bytes();
    bytes += ReadFields(/*named=*/true);
    StoreAt(bytes.data(), static_cast<uint32_t>(bytes.size()));
    return {Type::kCodeWithScope, std::move(bytes)};
  }

  OwnedValue ReadFixed(uint8_t first) {
    switch (first) {
      case tag::kMinKey:
        return {Type::kMinKey, ""};
      case tag::kUndefined:
        return {Type::kUndefined, ""};
      case tag::kNull:
        return OwnedValue::Null();
      case tag::kNaN:
        return OwnedValue::Double(std::numeric_limits<double>::quiet_NaN());
      case tag::kFalse:
      case tag::kTrue:
        return OwnedValue::Bool(first == tag::kTrue);
      case tag::kMaxKey:
        return {Type::kMaxKey, ""};
      case tag::kObjectId:
        return {Type::kObjectId, std::string(Take(kObjectIdBytes))};
      default: {
        std::string bytes;
        PutFixed(bytes, BigEndian(FixedSize(first)));
        return {first == tag::kTimestamp ? Type::kTimestamp : Type::kDate, std::move(bytes)};
      }
    }
  }

  std::string_view rest_;
  uint8_t flip_;  // applied to each byte read
};

}  // namespace

size_t KeySize(std::string_view bytes, bool descending) {
  KeyReader reader(bytes, descending);
  reader.Skip();
  return bytes.size() - reader.left();
}

OwnedValue DecodeKey(std::string_view key) { return KeyReader(key, false).Read(); }

OwnedValue TakeKey(std::string_view& bytes, bool descending) {
  std::string key(bytes.substr(0, KeySize(bytes, descending)));
  bytes.remove_prefix(key.size());
  if (descending) Invert(key);
  return DecodeKey(key);
}

}  // namespace underway::bson
