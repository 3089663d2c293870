// Numbers the distinct values that one field has in columns, and then ranks them by their keys. The
// values have one type. One thread.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "bson/key_writer.h"
#include "runtime/task.h"
#include "sort/radix.h"

namespace underway::job {

class ValueNumbers {
 public:
  static constexpr size_t kMostValues = 16 << 10;

  ValueNumbers(bson::Type type, bool descending)
      : type_(type),
        descending_(descending),
        skipped_(type == bson::Type::kString || type == bson::Type::kBinary ? sizeof(uint32_t) : 0),
        places_(4 * kMostValues) {}

  size_t size() const { return values_.size(); }

  // Only while there are fewer than kMostValues. It reads sixteen bytes even of a shorter value.
  [[gnu::always_inline]] uint64_t Number(std::string_view bytes) {
    const char* const text = bytes.data() + skipped_;
    const size_t size = bytes.size() - skipped_;
    const uint64_t first = sort::WordAt(text, size);
    const uint64_t second =
        sort::WordAt(text + kWordBytes, std::max(size, kWordBytes) - kWordBytes);
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    uint64_t hash = __builtin_bswap64(first) * kOdd ^ __builtin_bswap64(second);
    for (size_t at = 2 * kWordBytes; at < size; at += kWordBytes) {
      hash = std::rotl(hash, 23) * kOdd ^ sort::WordAt(text + at, size - at);
    }
    for (auto place = static_cast<uint16_t>(hash * kOdd >> 48);; ++place) {
      if (places_[place] == 0) [[unlikely]] {
        places_[place] = Add(first, second, bytes);
      }
      const Value& value = values_[places_[place] - 1];
      if (((value.first ^ first) | (value.second ^ second) | (value.size ^ bytes.size())) == 0 &&
          (size <= 2 * kWordBytes || stored_.view().substr(value.at, value.size) == bytes)) {
        return places_[place] - 1;
      }
    }
  }

  // Of the first `count` values, by number. No more may be numbered.
  std::vector<uint16_t> Rank(size_t count) {
    std::vector<uint16_t> order(count);
    std::iota(order.begin(), order.end(), 0);
    size_t compared = 0;
    std::ranges::sort(order, [&](uint16_t a, uint16_t b) {
      if (++compared % kComparisonsPerYield == 0) runtime::Yield();
      return KeyOf(values_[a]) < KeyOf(values_[b]);
    });
    std::vector<uint16_t> ranks(count);
    for (const uint16_t number : order) {
      ranks[number] = keys_.size();
      keys_.push_back(KeyOf(values_[number]));
    }
    return ranks;
  }
  // By rank. Padding follows each.
  const std::vector<std::string_view>& keys() const { return keys_; }

 private:
  static constexpr size_t kWordBytes = sizeof(uint64_t);
  static constexpr size_t kComparisonsPerYield = 2048;
  static_assert(4 * kMostValues == 1 << 16, "a place has 16 bits");

  // It is stored at `at`, and its key follows.
  struct Value {
    uint64_t first, second;
    uint32_t at;
    uint16_t size, key_size;
  };

  [[gnu::noinline]] uint16_t Add(uint64_t first, uint64_t second, std::string_view bytes) {
    const bson::Value value(type_, bytes);
    const size_t at = stored_.size();
    stored_.append(bytes);
    stored_.reserve(stored_.size() + bson::MostKeyBytes(value) + kPaddingBytes);
    char* const key = stored_.data() + stored_.size();
    const size_t key_size = bson::WriteKey(key, value, descending_) - key;
    stored_.resize(stored_.size() + key_size);
    values_.push_back({first, second, static_cast<uint32_t>(at),
                       static_cast<uint16_t>(bytes.size()), static_cast<uint16_t>(key_size)});
    return values_.size();
  }
  std::string_view KeyOf(const Value& value) const {
    return {stored_.view().data() + value.at + value.size, value.key_size};
  }

  bson::Type type_;
  bool descending_;
  size_t skipped_;                // A size that begins each value.
  std::vector<uint16_t> places_;  // One more than a number, or 0.
  std::vector<Value> values_;
  ByteBuffer stored_;
  std::vector<std::string_view> keys_;
};

}  // namespace underway::job
