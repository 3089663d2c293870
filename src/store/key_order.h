// Private to the store: the order of keys, inline. A merge compares each at least once.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/coding.h"

namespace underway::store {

// As a.compare(b).
inline int CompareBytes(std::string_view a, std::string_view b) {
  constexpr size_t kWord = sizeof(uint64_t);
  const size_t common = std::min(a.size(), b.size());
  if (common < kWord) return a.compare(b);
  for (size_t at = 0;; at = std::min(at + kWord, common - kWord)) {
    const uint64_t x = LoadBigEndian64(a.data() + at);
    const uint64_t y = LoadBigEndian64(b.data() + at);
    if (x != y) return x < y ? -1 : 1;
    if (at + kWord == common) return (a.size() > b.size()) - (a.size() < b.size());
  }
}

}  // namespace underway::store
