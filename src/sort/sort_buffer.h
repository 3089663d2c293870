// Collects entries in a fixed amount of memory and sorts them by key. One thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/coding.h"
#include "base/last_key.h"
#include "sort/radix.h"

namespace underway::sort {

class SortBuffer {
 public:
  static constexpr size_t kLentSlackBytes = 256;

  // Pages are touched only as they fill.
  explicit SortBuffer(size_t capacity_bytes);
  ~SortBuffer();
  SortBuffer(const SortBuffer&) = delete;
  SortBuffer& operator=(const SortBuffer&) = delete;

  // Where to write the next entry's key and then its value, of at most `bytes` together. It grows
  // past the capacity if it must, until the next Drain.
  char* Reserve(size_t bytes) {
    if (used() + sizeof(Header) + bytes + kEntryOverhead > mapped_) [[unlikely]] {
      Grow(sizeof(Header) + bytes);
    }
    return memory_ + bytes_ + sizeof(Header);
  }
  // Adds the entry that was written there.
  void Commit(size_t key_size, size_t value_size, Fields fields = {}) {
    StoreAt(memory_ + bytes_ + offsetof(Header, value_size), static_cast<uint32_t>(value_size));
    StoreAt(memory_ + bytes_ + offsetof(Header, fields), fields.ends());
    ++count_;
    PrefetchLater(memory_ + bytes_);
    refs()[0] = {HeadOf(memory_ + bytes_ + sizeof(Header), key_size),
                 static_cast<uint32_t>(bytes_ + sizeof(Header)), static_cast<uint32_t>(key_size)};
    bytes_ += sizeof(Header) + key_size + value_size;
    any_fields_ |= !fields.empty();
  }

  // Sets most of the free memory aside, and returns how many words that is. Once between Drains.
  // What it holds lasts until the entry that follows the next Drain. kLentSlackBytes follow it.
  size_t Lend();
  // It may move with any Reserve.
  uint64_t* lent() { return reinterpret_cast<uint64_t*>(memory_ + lent_at_); }

  // Only while it is empty. Unless it grows, it keeps the pages that it has touched.
  void Resize(size_t capacity_bytes);

  size_t capacity() const { return capacity_; }
  bool full() const { return used() >= capacity_; }
  size_t bytes() const { return bytes_ - lent_bytes_; }
  size_t size() const { return count_; }

  // Sorts, calls `visit(key, value)` for each entry in order, and empties the buffer.
  template <class Visit>
  void Drain(Visit visit) {
    Sort();
    const std::span<const Ref> sorted(refs(), count_);
    size_t visited = 0;
    for (size_t i = 0; i < sorted.size(); ++i) {
      if (i + kPrefetch < sorted.size()) {
        const Ref& ahead = sorted[i + kPrefetch];
        __builtin_prefetch(memory_ + ahead.offset - sizeof(Header));
        __builtin_prefetch(memory_ + ahead.offset + ahead.key_size);
        __builtin_prefetch(memory_ + ahead.offset + ahead.key_size + kPaddingBytes);
      }
      const std::string_view key(memory_ + sorted[i].offset, sorted[i].key_size);
      const std::string_view value(key.end(), HeaderOf(memory_, sorted[i]).value_size);
      if (value.size() > kLineBytes && i + kValuePrefetch < sorted.size()) {
        PrefetchValue(sorted[i + kValuePrefetch]);
      }
      visit(PaddedKey{key}, value);  // The references follow the entries.
      visited += key.size() + value.size();
      if (visited >= kBytesPerYield) {
        visited = 0;
        runtime::Yield();
      }
    }
    bytes_ = lent_bytes_ = 0;
    count_ = 0;
    any_fields_ = false;
    Resize(capacity_);
  }

 private:
  static constexpr size_t kEntryOverhead = 2 * sizeof(Ref);  // Sorting copies the references.
  static constexpr size_t kPrefetch = 24;
  static constexpr size_t kValuePrefetch = 8;
  static constexpr size_t kLineBytes = 64;
  static constexpr size_t kMostPrefetchBytes = 2048;
  static constexpr size_t kBytesPerYield = 16 << 10;

  // Entries fill the memory from its start, and references from its end.
  Ref* refs() const { return reinterpret_cast<Ref*>(memory_ + mapped_) - count_; }
  size_t used() const { return bytes_ + (count_ + 1) * kEntryOverhead; }
  void PrefetchValue(const Ref& ref) const {
    const char* value = memory_ + ref.offset + ref.key_size;
    const size_t bytes = std::min<size_t>(HeaderOf(memory_, ref).value_size, kMostPrefetchBytes);
    for (size_t at = kLineBytes; at < bytes + kLineBytes / 2; at += kLineBytes) {
      __builtin_prefetch(value + at);
    }
  }
  void Grow(size_t more_bytes);
  void Sort();

  size_t capacity_;
  size_t mapped_;
  char* memory_;
  size_t bytes_ = 0;
  size_t lent_at_ = 0, lent_bytes_ = 0;  // Among those bytes.
  size_t count_ = 0;
  bool any_fields_ = false;
};

}  // namespace underway::sort
