// Writes keys (key.h) into memory that has room for them, and the commonest inline. The parts in
// key_parts are private to this module.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/short_bytes.h"
#include "bson/key_tags.h"
#include "bson/value.h"

namespace underway::bson {
namespace key_parts {

void Put(auto& out, int byte) { out.push_back(static_cast<char>(byte)); }

void Flip(auto& bytes, size_t from) {
  for (char& byte : std::span(bytes.data(), bytes.size()).subspan(from))
    byte = static_cast<char>(~byte);
}

// `first`, then the low `size` bytes of `bits`, high byte first.
[[gnu::always_inline]] inline void PutTagged(auto& out, int first, uint64_t bits, int size) {
  const size_t end = out.size() + 1 + size;
  Put(out, first);
  PutBigEndian64(out, bits << (64 - 8 * size));
  out.resize(end);
}

inline int NumberTag(bool negative, int magnitude_class) {
  return negative ? tag::kZero - magnitude_class : tag::kZero + magnitude_class;
}

// For 1 <= whole < 2^63. The lowest bit tells whether a fraction follows.
[[gnu::always_inline]] inline void PutWhole(auto& out, bool negative, uint64_t whole,
                                            bool fraction) {
  const uint64_t bits = whole << 1 | uint64_t{fraction};
  const int size = (static_cast<int>(std::bit_width(bits)) + 7) / 8;
  PutTagged(out, NumberTag(negative, tag::kBelowOne + size), negative ? ~bits : bits, size);
}

// Whether any byte must be escaped. It looks at whole words, of which the last may overlap.
[[gnu::always_inline]] inline bool HasSpecialByte(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto special = [](uint64_t word) {
    return (word - kOnes * (tag::kEscape + 1)) & ~word & kOnes << 7;
  };
  const char* const end = text.data() + text.size();
  if (text.size() < 4) {
    return std::ranges::any_of(text, [](uint8_t byte) { return byte <= tag::kEscape; });
  }
  if (text.size() < 8) {
    return special(uint64_t{Load<uint32_t>(text.data())} << 32 | Load<uint32_t>(end - 4)) != 0;
  }
  uint64_t found = special(Load<uint64_t>(end - 8));
  for (const char* at = text.data(); at + 8 < end; at += 8) found |= special(Load<uint64_t>(at));
  return found != 0;
}

[[gnu::always_inline]] inline void PutEscaped(auto& out, std::string_view text) {
  if (!HasSpecialByte(text)) [[likely]] {
    return void(out.append(text));
  }
  for (const char byte : text) {
    const bool special = static_cast<uint8_t>(byte) <= tag::kEscape;
    if (special) Put(out, tag::kEscape);
    Put(out, byte + int{special});
  }
}

[[gnu::always_inline]] inline void PutString(auto& out, std::string_view text) {
  PutEscaped(out, text);
  Put(out, tag::kEnd);
}

[[gnu::always_inline]] inline void PutDate(auto& out, int64_t millis) {
  if (millis < 0) return PutTagged(out, tag::kEarlyDate, millis, 8);
  if (millis >> (8 * tag::kDateBytes) != 0) return PutTagged(out, tag::kLateDate, millis, 8);
  PutTagged(out, tag::kDate, millis, tag::kDateBytes);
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

char* WriteAnyKey(char* at, Type type, std::string_view bytes);

}  // namespace key_parts

inline size_t MostKeyBytes(Value value) { return 3 * value.bytes().size() + 32; }

// As AppendKey. `at` has room for MostKeyBytes, all of which it may change. Returns the end.
[[gnu::always_inline]] inline char* WriteKey(char* at, Value value, bool descending) {
  key_parts::Unchecked out(at);
  if (value.is(Type::kInt32) && value.AsInt32() > 0) {
    key_parts::PutWhole(out, /*negative=*/false, value.AsInt32(), /*fraction=*/false);
  } else if (value.is(Type::kString)) {
    key_parts::Put(out, tag::kString);
    key_parts::PutString(out, value.AsString());
  } else if (value.is(Type::kDate)) {
    key_parts::PutDate(out, value.AsDate());
  } else {
    out.resize(key_parts::WriteAnyKey(at, value.type(), value.bytes()) - at);
  }
  char* const end = at + out.size();
  for (; descending && at < end; at += sizeof(uint64_t)) StoreAt(at, ~Load<uint64_t>(at));
  return end;
}

}  // namespace underway::bson
