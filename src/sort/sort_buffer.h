// Collects entries in a fixed amount of memory and sorts them by key. One thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/coding.h"
#include "base/short_bytes.h"
#include "runtime/task.h"

namespace underway::sort {

class SortBuffer {
 public:
  // Pages are touched only as they fill.
  explicit SortBuffer(size_t capacity_bytes);
  ~SortBuffer();
  SortBuffer(const SortBuffer&) = delete;
  SortBuffer& operator=(const SortBuffer&) = delete;

  // Adds an entry whose key is `slot` followed by `key`. It grows past the capacity if it must, so
  // that a caller can always finish one document's entries before it checks full().
  void Add(uint8_t slot, std::string_view key, std::string_view value) {
    const size_t size = 1 + key.size() + sizeof(uint32_t) + value.size();
    if (used() + size + kEntryOverhead > mapped_) Grow(size);
    char* at = memory_ + bytes_;
    at[0] = static_cast<char>(slot);
    at = CopyBytes(at + 1, key);
    StoreAt(at, static_cast<uint32_t>(value.size()));
    CopyBytes(at + sizeof(uint32_t), value);
    ++count_;
    refs()[0] = {0, static_cast<uint32_t>(bytes_), static_cast<uint32_t>(1 + key.size())};
    bytes_ += size;
  }

  // Only while it is empty. Unless it grows, it keeps the pages that it has touched.
  void Resize(size_t capacity_bytes);

  size_t capacity() const { return capacity_; }
  bool full() const { return used() >= capacity_; }
  size_t bytes() const { return bytes_; }

  // Sorts, calls `visit(key, value)` for each entry in order, and empties the buffer.
  template <class Visit>
  void Drain(Visit visit) {
    Sort();
    const std::span<const Ref> sorted(refs(), count_);
    size_t visited = 0;
    for (size_t i = 0; i < sorted.size(); ++i) {
      if (i + kPrefetch < sorted.size()) {
        const Ref& ahead = sorted[i + kPrefetch];
        __builtin_prefetch(memory_ + ahead.offset);
        __builtin_prefetch(memory_ + ahead.offset + ahead.key_size);
      }
      if (i + kPrefetch / 2 < sorted.size()) PrefetchValue(sorted[i + kPrefetch / 2]);
      const std::string_view key(memory_ + sorted[i].offset, sorted[i].key_size);
      const char* size = key.data() + key.size();
      const std::string_view value(size + sizeof(uint32_t), Load<uint32_t>(size));
      visit(key, value);
      visited += key.size() + value.size();
      if (visited >= kBytesPerYield) {
        visited = 0;
        runtime::Yield();
      }
    }
    bytes_ = 0;
    count_ = 0;
  }

 private:
  struct Ref {
    uint64_t word;  // Eight bytes of the key, at the depth being sorted.
    uint32_t offset;
    uint32_t key_size;
  };
  class Sorter;

  static constexpr size_t kEntryOverhead = 2 * sizeof(Ref);  // Sorting copies the references.
  static constexpr size_t kPrefetch = 16;
  static constexpr size_t kLineBytes = 64;
  static constexpr size_t kMostPrefetchBytes = 2048;
  static constexpr size_t kBytesPerYield = 16 << 10;

  // Entries fill the memory from its start, and references from its end.
  Ref* refs() const { return reinterpret_cast<Ref*>(memory_ + mapped_) - count_; }
  size_t used() const { return bytes_ + (count_ + 1) * kEntryOverhead; }
  void PrefetchValue(const Ref& ref) const {
    const char* size = memory_ + ref.offset + ref.key_size;
    const size_t bytes = std::min<size_t>(Load<uint32_t>(size), kMostPrefetchBytes);
    for (size_t at = kLineBytes; at < bytes + kLineBytes / 2; at += kLineBytes) {
      __builtin_prefetch(size + at);
    }
  }
  void Grow(size_t more_bytes);
  void Sort();

  size_t capacity_;
  size_t mapped_;
  char* memory_;
  size_t bytes_ = 0;
  size_t count_ = 0;
};

}  // namespace underway::sort
