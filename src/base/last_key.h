// The latest of a series of keys, for writing each as what it adds to the one before.
//
// The sizes of those parts change from key to key, so a branch on them is often mispredicted. This
// copies a fixed number of bytes instead, past the end if need be.
#pragma once

#include <cstring>
#include <string_view>

#include "base/short_bytes.h"

namespace underway {

// What CopyPadded may read and write past the end.
inline constexpr size_t kPaddingBytes = 32;

// Hides where a value came from, so that the compiler keeps a choice of it free of branches.
template <class T>
[[gnu::always_inline]] inline T Opaque(T value) {
  asm("" : "+r"(value));
  return value;
}

// A key that may be read for kPaddingBytes past its end.
struct PaddedKey {
  std::string_view bytes;

  size_t size() const { return bytes.size(); }
  // Writes it from byte `from` on, and perhaps padding. Returns the end.
  char* CopyTo(char* to, size_t from) const;
};

// Returns the end of the copy.
[[gnu::always_inline]] inline char* CopyPadded(char* to, const char* from, size_t size) {
  if (size <= kPaddingBytes) [[likely]] {
    std::memcpy(to, from, kPaddingBytes);
  } else {
    std::memcpy(to, from, size);
  }
  return to + size;
}

[[gnu::always_inline]] inline char* PaddedKey::CopyTo(char* to, size_t from) const {
  return CopyPadded(to, bytes.data() + from, bytes.size() - from);
}

inline constexpr size_t kVectorBytes = 16;

// A bit for each of kVectorBytes, from the lowest.
[[gnu::always_inline]] inline unsigned EqualBytes(const char* a, const char* b) {
#ifdef __SSE2__
  using Vector = char __attribute__((vector_size(kVectorBytes)));
  return __builtin_ia32_pmovmskb128(Vector(Load<Vector>(a) == Load<Vector>(b)));
#else
  unsigned equal = 0;
  for (size_t i = 0; i < kVectorBytes; ++i) equal |= unsigned{a[i] == b[i]} << i;
  return equal;
#endif
}

class LastKey {
 public:
  LastKey() { bytes_.resize(kPaddingBytes); }

  std::string_view view() const { return {bytes_.view().data(), size_}; }

  // How many leading bytes `key` shares with it. This loads just what Set(PaddedKey) stored, since
  // a load that spans two recent stores would stall.
  size_t Shared(PaddedKey key) const {
    const size_t limit = std::min(size_, key.size());
    for (size_t at = 0;; at += kPaddingBytes) {
      const char* const own = bytes_.view().data() + at;
      const char* const other = key.bytes.data() + at;
      const size_t equal = std::countr_one(
          EqualBytes(own, other) | EqualBytes(own + kVectorBytes, other + kVectorBytes) << 16);
      if (equal < kPaddingBytes || at + kPaddingBytes >= limit) return std::min(at + equal, limit);
    }
  }

  void Set(PaddedKey key) {
    size_ = key.size();
    bytes_.resize(size_ + kPaddingBytes);
    char* const to = bytes_.data();
    for (size_t at = 0; at < key.size(); at += kPaddingBytes) {
      std::memcpy(to + at, key.bytes.data() + at, kPaddingBytes);
    }
  }
  void Set(std::string_view key) {
    size_ = key.size();
    bytes_.resize(size_ + kPaddingBytes);
    CopyBytes(bytes_.data(), key);
  }
  // Keeps `kept` bytes and adds `added` more, which must be followed by padding.
  void Follow(size_t kept, const char* from, size_t added) {
    size_ = kept + added;
    bytes_.resize(size_ + kPaddingBytes);
    CopyPadded(bytes_.data() + kept, from, added);
  }
  // Reading it just after Set stalls the processor, so prefer a source that is padded itself.
  PaddedKey padded() const { return {view()}; }

 private:
  static_assert(kPaddingBytes == 2 * kVectorBytes);

  ByteBuffer bytes_;
  size_t size_ = 0;
};

}  // namespace underway
