// Numbers the distinct values of a field, so that their ranks can stand for them. One thread.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "sort/radix.h"

namespace underway::sort {

class Dictionary {
 public:
  static constexpr size_t kMostValues = 16 << 10;

  // The first `skipped` bytes of a value follow from the others, as its size would.
  explicit Dictionary(size_t skipped = 0) : skipped_(skipped), places_(4 * kMostValues) {}

  size_t size() const { return values_.size(); }
  // It lasts until the next new value.
  std::string_view operator[](size_t number) const {
    return {stored_.view().data() + values_[number].at, values_[number].size};
  }

  // Only while there are fewer than kMostValues. It reads sixteen bytes even of a shorter value.
  [[gnu::always_inline]] uint64_t Number(std::string_view bytes) {
    const char* const text = bytes.data() + skipped_;
    const size_t size = bytes.size() - skipped_;
    const uint64_t first = WordAt(text, size);
    const uint64_t second = WordAt(text + kWordBytes, std::max(size, kWordBytes) - kWordBytes);
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    uint64_t hash = __builtin_bswap64(first) * kOdd ^ __builtin_bswap64(second);
    for (size_t at = 2 * kWordBytes; at < size; at += kWordBytes) {
      hash = std::rotl(hash, 23) * kOdd ^ WordAt(text + at, size - at);
    }
    for (auto place = static_cast<uint16_t>(hash * kOdd >> 48);; ++place) {
      if (places_[place] == 0) [[unlikely]] {
        places_[place] = Add(first, second, bytes);
      }
      const size_t number = places_[place] - 1;
      const Value& value = values_[number];
      if (((value.first ^ first) | (value.second ^ second) | (value.size ^ bytes.size())) == 0 &&
          (size <= 2 * kWordBytes || SameBytes((*this)[number], bytes))) [[likely]] {
        return number;
      }
    }
  }

 private:
  static constexpr size_t kWordBytes = sizeof(uint64_t);
  static_assert(4 * kMostValues == 1 << 16, "a place has 16 bits");

  struct Value {
    uint64_t first, second;
    uint32_t at, size;
  };

  uint16_t Add(uint64_t first, uint64_t second, std::string_view bytes);

  size_t skipped_;
  std::vector<uint16_t> places_;  // One more than a number, or 0.
  std::vector<Value> values_;
  ByteBuffer stored_;
};

// The place of each in their order. They differ, and are no more than a dictionary holds.
std::vector<uint16_t> Ranks(std::span<const std::string_view> keys);

}  // namespace underway::sort
