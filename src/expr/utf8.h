// Code points in UTF-8. Any byte but a continuation byte starts one, so bad input is harmless.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>

namespace underway::expr {

inline bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

inline size_t CountCodePoints(std::string_view text) {
  return text.size() - std::ranges::count_if(text, IsContinuationByte);
}

// The bytes that the first `count` code points take, or all of them if there are fewer.
inline size_t CodePointBytes(std::string_view text, size_t count) {
  size_t bytes = 0;
  for (; count > 0 && bytes < text.size(); --count) {
    do {
      ++bytes;
    } while (bytes < text.size() && IsContinuationByte(text[bytes]));
  }
  return bytes;
}

}  // namespace underway::expr
