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

// At most `most_bytes` from its start, ending between code points.
inline std::string_view Utf8Prefix(std::string_view text, size_t most_bytes) {
  size_t size = std::min(text.size(), most_bytes);
  while (size > 0 && size < text.size() && IsContinuationByte(text[size])) --size;
  return text.substr(0, size);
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
