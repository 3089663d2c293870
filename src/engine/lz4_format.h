// An LZ4 block is a series of sequences, the last of which has only literals:
//
//   token: the number of literals, and the match's size less the least, in four bits each
//   the rest of the first; the literals; the match's distance (2 bytes); the rest of the second
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/last_key.h"

namespace underway::engine::lz4 {

inline constexpr size_t kLeastMatchBytes = 4;
inline constexpr size_t kLongLength = 15;  // From here on, a length goes on in further bytes.
inline constexpr size_t kLastLiteralBytes = 5;
inline constexpr size_t kMostOffset = 65535;

inline char Token(size_t literals, size_t match_code) {
  return static_cast<char>(std::min(literals, kLongLength) << 4 |
                           std::min(match_code, kLongLength));
}

inline char* WriteLongLength(char* at, size_t length) {
  size_t rest = length - kLongLength;
  for (; rest >= 255; rest -= 255) *at++ = static_cast<char>(255);
  *at++ = static_cast<char>(rest);
  return at;
}

// With their token. It may read and write padding.
[[gnu::always_inline]] inline char* WriteLiterals(char* at, const char* from, size_t size,
                                                  size_t match_code) {
  *at++ = Token(size, match_code);
  if (size >= kLongLength) at = WriteLongLength(at, size);
  return CopyPadded(at, from, size);
}

}  // namespace underway::engine::lz4
