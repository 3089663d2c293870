// Sorts references to keys by radix, from the most significant end. One thread.
//
// Keys that come with their Fields are first packed into one word each (packing.h), which often
// decides the whole order. Other keys, and ties, go eight bytes at a time.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/coding.h"
#include "base/last_key.h"
#include "runtime/task.h"

namespace underway::sort {

// Keys are packed together only if they agree in this many bytes: a slot, and a section.
inline constexpr size_t kHeadBytes = 2;

// Where the fields of a short key end. The first begins after the head.
//
// Giving them is a promise about the keys of one head: that they have equally many fields, that no
// value of a field is a prefix of another, and that keys with equal fields are added in order.
class Fields {
 public:
  static constexpr size_t kMost = 4;  // Any more are joined to the last.
  static constexpr size_t kMostKeyBytes = 255;

  // `end` is at most kMostKeyBytes, and is given for each field in turn.
  void SetEnd(size_t field, size_t end) {
    const size_t shift = 8 * std::min(field, kMost - 1);
    ends_ = (ends_ & ~(0xffU << shift)) | static_cast<uint32_t>(end) << shift;
  }
  bool empty() const { return ends_ == 0; }
  size_t size() const { return (std::bit_width(ends_) + 7) / 8; }
  // A byte for each field.
  uint32_t begins() const { return ends_ << 8 | kHeadBytes; }
  uint32_t ends() const { return ends_; }
  size_t begin(size_t field) const { return begins() >> 8 * field & 0xff; }
  size_t end(size_t field) const { return ends_ >> 8 * field & 0xff; }

 private:
  uint32_t ends_ = 0;
};

// Stored before each key.
struct Header {
  uint32_t value_size;
  Fields fields;
};

struct Ref {
  uint64_t word;  // What is being sorted by.
  uint32_t offset;
  uint32_t key_size;
};

inline Header HeaderOf(const char* keys, const Ref& ref) {
  return Load<Header>(keys + ref.offset - sizeof(Header));
}

// Up to eight of `size` bytes, from the word's high end. It reads all eight.
inline uint64_t WordAt(const char* bytes, size_t size) {
  static constexpr auto kMasks = [] {
    std::array<uint64_t, sizeof(uint64_t) + 1> masks{};
    for (size_t i = 1; i < masks.size(); ++i) masks[i] = ~uint64_t{0} << (64 - 8 * i);
    return masks;
  }();
  return LoadBigEndian64(bytes) & kMasks[std::min(size, sizeof(uint64_t))];
}

// For memory that is used in order. Requests that share the core push it out of the cache, and the
// processor's own prefetching stops at every page.
[[gnu::always_inline]] inline void PrefetchLater(const void* at) {
  constexpr uintptr_t kAheadBytes = 2048;
  __builtin_prefetch(std::bit_cast<const void*>(std::bit_cast<uintptr_t>(at) + kAheadBytes));
}

// Visits each in turn, and yields between thousands.
template <class Item>
[[gnu::always_inline]] inline void ForEach(std::span<Item> items, auto visit) {
  constexpr size_t kItemsPerYield = 4096;
  for (;;) {
    const size_t count = std::min(items.size(), kItemsPerYield);
    for (Item& item : items.first(count)) {
      PrefetchLater(&item);
      visit(item);
    }
    items = items.subspan(count);
    if (items.empty()) return;
    runtime::Yield();
  }
}

// A key's first Ref::word. It reads byte by byte, since they may have just been stored so.
inline uint64_t HeadOf(const char* key, size_t size) {
  static_assert(kHeadBytes == 2);
  const uint64_t first = size > 0 ? Opaque<uint64_t>(static_cast<uint8_t>(key[0])) : 0;
  return first << 8 | (size > 1 ? static_cast<uint8_t>(key[1]) : 0);
}

// `refs` are in the order in which the keys were added, and `scratch` has room for as many.
void RadixSort(const char* keys, std::span<Ref> refs, Ref* scratch, bool any_fields);

}  // namespace underway::sort
