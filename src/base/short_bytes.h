// Copies and comparisons for keys. Most are a few dozen bytes, and a call into the C library costs
// more than the work, so these are inline.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"

namespace underway {

// The first and the last `kWidth` bytes, which may overlap.
template <size_t kWidth>
[[gnu::always_inline]] inline void CopyEnds(char* to, std::string_view from) {
  std::memcpy(to, from.data(), kWidth);
  std::memcpy(to + from.size() - kWidth, from.data() + from.size() - kWidth, kWidth);
}

// Returns the end of the copy, which must not overlap `from`. Each caller has its own branches,
// which so learn its usual sizes.
[[gnu::always_inline]] inline char* CopyBytes(char* to, std::string_view from) {
  const size_t size = from.size();
  if (size > 32) {
    std::memcpy(to, from.data(), size);
  } else if (size >= 16) {
    CopyEnds<16>(to, from);
  } else if (size >= 8) {
    CopyEnds<8>(to, from);
  } else if (size >= 4) {
    CopyEnds<4>(to, from);
  } else if (size > 0) {
    CopyEnds<1>(to, from);
    to[size / 2] = from[size / 2];
  }
  return to + size;
}

// How many leading bytes two keys share, given that they share the first `known`.
inline size_t SharedPrefix(std::string_view a, std::string_view b, size_t known = 0) {
  const size_t limit = std::min(a.size(), b.size());
  for (; known + sizeof(uint64_t) <= limit; known += sizeof(uint64_t)) {
    const uint64_t differing = Load<uint64_t>(&a[known]) ^ Load<uint64_t>(&b[known]);
    if (differing != 0) return known + std::countr_zero(differing) / 8;
  }
  while (known < limit && a[known] == b[known]) ++known;
  return known;
}

inline bool SameBytes(std::string_view a, std::string_view b) {
  return a.size() == b.size() && SharedPrefix(a, b) == a.size();
}

// Whether a < b, given that they share exactly `shared` bytes.
inline bool IsBefore(std::string_view a, std::string_view b, size_t shared) {
  return shared < b.size() &&
         (shared == a.size() || static_cast<uint8_t>(a[shared]) < static_cast<uint8_t>(b[shared]));
}

// Tells whether ascending keys are still below a limit, mostly without looking at them: a key that
// follows the last one past the byte at which that fell below the limit is below it too.
class Fence {
 public:
  Fence() = default;
  // `limit` must outlive it.
  explicit Fence(std::string_view limit) : limit_(limit) {}

  // `key` shares at least `shared` bytes with the last one given, if there was one.
  bool Admits(std::string_view key, size_t shared) {
    if (shared > fell_at_) return true;
    const size_t agreed = SharedPrefix(key, limit_);
    const bool below = IsBefore(key, limit_, agreed);
    fell_at_ = below ? agreed : SIZE_MAX;
    return below;
  }

 private:
  std::string_view limit_;
  size_t fell_at_ = SIZE_MAX;
};

// Leaves `buffer` at least this long, with whatever contents.
inline char* Room(std::string& buffer, size_t bytes) {
  if (buffer.size() < bytes) buffer = std::string(bytes + bytes / 16, '\0');
  return buffer.data();
}

// The part of std::string that builds a key, for a buffer that is reused.
class ByteBuffer {
 public:
  size_t size() const { return size_; }
  char* data() { return room_.data(); }
  std::string_view view() const { return {room_.data(), size_}; }

  // Views stay valid while the size stays within `bytes`.
  void reserve(size_t bytes) {
    if (bytes > room_.size()) [[unlikely]] {
      Grow(bytes);
    }
  }
  // Bytes that it adds have any value.
  void resize(size_t size) {
    reserve(size);
    size_ = size;
  }
  void clear() { size_ = 0; }
  void push_back(char byte) { *Extend(1) = byte; }
  // `bytes` must be from elsewhere.
  [[gnu::always_inline]] void append(std::string_view bytes) {
    CopyBytes(Extend(bytes.size()), bytes);
  }
  [[gnu::always_inline]] void assign(std::string_view bytes) {
    clear();
    append(bytes);
  }

 private:
  char* Extend(size_t bytes) {
    const size_t start = size_;
    resize(start + bytes);
    return data() + start;
  }
  [[gnu::noinline]] void Grow(size_t bytes) { room_.resize(bytes + bytes / 8 + 32); }

  std::vector<char> room_;
  size_t size_ = 0;
};

}  // namespace underway
