// Private to dense_block.h: what its coder and decoder agree on. docs/formats.md has the layout.
//
// A block becomes three streams: steps of four bits, which say how to read the other two; raw
// bytes; and text. Both sides keep the same slots, one for each type and name met in the block.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/last_key.h"

namespace underway::engine::dense {

// An entry's step. Its low two bits are the number of bytes in the varint of its value's size.
inline constexpr uint8_t kDocument = 4;
inline constexpr uint8_t kSameKeySize = 8;
inline constexpr int kKindBits = 3;  // A tag is coded as its sequence number, above its kind.

// In place of a field's step. Its slot is otherwise the one that came at this place last time.
inline constexpr uint8_t kEnd = 14;
inline constexpr uint8_t kOtherSlot = 15;  // A raw byte has its number, or one of these:
inline constexpr uint8_t kNewElement = 254;
inline constexpr uint8_t kNewName = 255;
inline constexpr size_t kSlots = kNewElement;  // Once all are taken, new ones replace the last.

// A number's step: its raw bytes, as a difference from the last one of its slot or else whole.
inline constexpr uint8_t kWhole = 7;
inline constexpr uint8_t kWholeWord = 13;
inline constexpr std::array<uint8_t, 16> kNumberBytes = {0, 1, 2, 3, 4, 5, 6, 0, 1, 2, 3, 4, 6, 8};
// A double's step is 0 for the last one again, kWholeWord, or else the bytes of its hundredths.
inline constexpr double kHundred = 100;

// A string's step, and that of other bytes. The first three are bits.
inline constexpr uint8_t kHasPrefix = 1;  // A raw byte says how much is as in the slot's last.
inline constexpr uint8_t kSameSize = 2;   // As the slot's last. Otherwise a raw varint has it.
inline constexpr uint8_t kInKey = 4;      // The rest is the end of the entry's key.
inline constexpr uint8_t kSame = 8;
inline constexpr uint8_t kRepeat = 9;  // A raw byte counts the values that had none of these two.
inline constexpr size_t kRepeatable = 256;

inline constexpr size_t kMostDepth = 200;

enum class Kind : uint8_t {
  kRefused,
  kNothing,
  kBool,
  kInt32,
  kInt64,
  kDouble,
  kDecimal,
  kString,
  kBinary,
  kObjectId,
  kObject,
  kArray,
};
inline constexpr size_t kObjectIdBytes = 12;

// By BSON type.
inline constexpr std::array<Kind, 256> kKinds = [] {
  std::array<Kind, 256> kinds{};
  for (const int type : {6, 10, 127, 255}) kinds[type] = Kind::kNothing;
  for (const int type : {9, 17, 18}) kinds[type] = Kind::kInt64;
  for (const int type : {2, 13, 14}) kinds[type] = Kind::kString;
  kinds[1] = Kind::kDouble;
  kinds[3] = Kind::kObject;
  kinds[4] = Kind::kArray;
  kinds[5] = Kind::kBinary;
  kinds[7] = Kind::kObjectId;
  kinds[8] = Kind::kBool;
  kinds[16] = Kind::kInt32;
  kinds[19] = Kind::kDecimal;
  return kinds;
}();

// The first elements of an array share a slot for each type, and their names are implied.
inline constexpr uint32_t kNumberedElements = 1000;
inline constexpr std::array<uint32_t, kNumberedElements> kElementNames = [] {
  std::array<uint32_t, kNumberedElements> names{};
  for (uint32_t index = 0; index < names.size(); ++index) {
    for (uint32_t rest = index; rest != 0 || names[index] == 0; rest /= 10) {
      names[index] = names[index] << 8 | ('0' + rest % 10);
    }
  }
  return names;
}();
// With its terminator.
inline size_t ElementNameBytes(uint32_t index) {
  return 2 + (index >= 10 ? 1 : 0) + (index >= 100 ? 1 : 0);
}

// A value that lies in the block. These are trivial, so that tables of them cost nothing to make.
class Span {
 public:
  Span() = default;
  Span(size_t offset, size_t size) : both_(offset << 16 | size) {}
  size_t offset() const { return both_ >> 16; }
  size_t size() const { return both_ & 0xffff; }

 private:
  uint32_t both_;  // A load that spanned two recent stores would stall.
};

struct alignas(64) Slot {
  const char* head;     // The type, the name and its terminator.
  uint16_t head_bytes;  // 0 for an element.
  uint8_t type;
  Kind kind;
  uint8_t next;   // The slot that followed it last time,
  uint8_t first;  // and the first one within it.
  Span last;
  std::array<uint64_t, 2> numbers;  // The last one. A decimal has two.
};

struct Slots {
  uint8_t Add(const char* head, size_t head_bytes, uint8_t type) {
    const auto number = static_cast<uint8_t>(std::min(count, kSlots - 1));
    count = number + 1;
    all[number] = {head, static_cast<uint16_t>(head_bytes), type, kKinds[type], 0, 0, {}, {}};
    return number;
  }

  // The first is the entry's, and no field's. It has the last tag, and the last value that was not
  // a document.
  void Reset() {
    count = 0;
    Add(nullptr, 0, 0);
  }

  std::array<Slot, kSlots> all;
  size_t count;
  std::array<Span, kRepeatable> repeatable;
};

// Returns the end of the copy. It reads and writes at least kUsualBytes, and `from` may end just
// before `to`.
template <size_t kUsualBytes = kPaddingBytes>
[[gnu::always_inline]] inline char* Copy(char* to, const char* from, size_t size) {
  using Vector = char __attribute__((vector_size(kVectorBytes)));
  const auto copy = [&](size_t at) { StoreAt(to + at, Load<Vector>(from + at)); };
  for (size_t at = 0; at < kUsualBytes; at += kVectorBytes) copy(at);
  if (size > kUsualBytes) [[unlikely]] {
    std::memcpy(to, from, Opaque(size));
  }
  return to + size;
}

inline uint64_t Zigzag(uint64_t number) { return number << 1 ^ -(number >> 63); }
inline uint64_t Unzigzag(uint64_t zigzag) { return zigzag >> 1 ^ -(zigzag & 1); }

}  // namespace underway::engine::dense
